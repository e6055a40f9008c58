# How rule files are read

## Problem

A file of 100,000 rules must apply within 2 s, of which parsing should take well under half. Errors must name the line and field, and no
misreading may widen a rule.

## YAML: parser events instead of serde

Three alternating runs on 100,000 rules (18 MB), on a loaded 32-core AMD EPYC virtual machine:

| Reader | Time | `id: no` | `id: 1e3` | `priority: 010` |
|---|---|---|---|---|
| serde-saphyr 3.3, through the JSON form's `Deserialize` | 1.33–1.42 s | refused as `false` | refused as `1000.0` | refused as `10.0` |
| **granit-parser 3.2 (the parser under serde-saphyr), events read directly** | 0.51–0.70 s | id `no` | id `1e3` | 10 |

serde-saphyr's default budget also stops at 1,000,000 events, about 55,000 rules. Events give each key's line and leave scalars as text for
the field's own parser. The price is about 150 lines, and aliases only for values and for one merged rule.

A wrong guess: reporting a rule's error as soon as the rule ends. A line indented by one space too few ends the mapping early, so the
message was "action: missing field" three lines above the cause. The reader now looks one event ahead and prefers a syntax error.

## JSON

serde_json reports the position where a rule ends, not the field. The reader borrows each rule's text (`RawValue`), and parses a refused rule
again to find its field's line. The file is scanned three times, and 23 MB still takes 0.14 s.

## CSV

The separator is the one that yields a row with three known column names, which also finds the header below title rows. Three ways to lose a
`deny` rule silently are refused: a rule sorted above the header, an unclosed quote that absorbs later rows into a comment, and a header
without rows. `#` does not start a comment, because a spreadsheet writes `#REF!` into an id cell.

301 generated variants of the seven sample files (separators, encodings, line ends, number spellings, extra rows and columns) gave no silent
misreading of a rule. They did show needless refusals (`22.0`, a `Remarks` column, CR line ends and `0X` in ClassBench files), and that a header alone
yielded an empty policy. All are now tests. `2.000` stays refused: it is 2 or 2000 depending on the locale.

## Imports

The OpenStack CLI's source (`format_network_port_range`) tests the ICMP type and code for truth, so it omits 0. Only `type=N:code=M` and `:code=M`
are unambiguous. Reading the rest as "any" would turn "echo replies" into "all ICMP", and reading them as 0 would break ping, so the user
must choose.

AWS rules have no ids. Numbering them would renumber every later rule when one is inserted, so an id ends in 64 bits of the hash of the rule's record.
With 32 bits, a policy of 100,000 rules would more often than not contain a collision.
