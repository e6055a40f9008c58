# A closed output made unfinished and failed commands exit with 0

- **Found by** three independent testers (API, migration and stress), all models.
- **Symptom.** `policy apply | head` and `policy import | head` exited with 0 and skipped their writes. A failed `host evacuate`
  with a closed output, and a takeover whose socket had closed, exited with 0 and printed nothing.
- **Cause.** `report_error` turned every `BrokenPipe` into success, wherever it came from and whatever work was left.
- **Fix.** No error is a success. Printing to a closed pipe discards the text, and the command runs to its end. Only `cluster top`
  and `audit follow`, which have no end and change nothing, stop. Progress and errors on a closed standard error no longer panic.
- **Tests.** `closed_output_changes_neither_the_work_nor_the_exit_code`, `broken_pipe_of_a_socket_is_a_failure`.
- **Cases.** `closed_stdout_skips_apply`, `failed_evacuation_exits_zero`, `failed_takeover_exits_with_zero`.
- **Cost.** `audit list | head` reads the whole trail before it exits. `certificate` and the test tools fail on a closed output.
