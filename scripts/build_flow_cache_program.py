#!/usr/bin/env python3
"""Compiles the flow cache's eBPF program, whose instructions are committed so that `cargo build` needs only Rust.

Stable Rust has no `core` for eBPF. So rustc emits the program as LLVM IR for x86-64, and the LLVM of the same major
version, Debian's `llvm-22` for Rust 1.95, compiles that for eBPF.
"""

import argparse
import re
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

CRATE = Path(__file__).resolve().parents[1] / "crates/flow-cache-program"
PROGRAM_FILE = CRATE / "tcx/program.bin"
RUSTC_OPTIONS = [
    *("--edition=2024", "--crate-type=lib", "--target=x86_64-unknown-linux-gnu", "-Copt-level=3", "-Cpanic=abort"),
    *("-Cno-vectorize-loops", "-Cno-vectorize-slp", "-Crelocation-model=static"),
]
HOST_ATTRIBUTES = r'^target (datalayout|triple).*$|"(target-cpu|target-features|probe-stack)"="[^"]*"| uwtable'
# eBPF has no atomic load or store before Linux 6.15. An aligned, volatile one is the same instruction on x86-64.
RELAXED_ACCESS = re.compile(r"(load|store) atomic (.*) monotonic,")
# Two instructions that load a 64-bit value: opcode, registers, and the value's halves.
WIDE_LOAD = struct.Struct("<BBxxIxxxxI")
BPF_PSEUDO_MAP_VALUE = 2


def run_command(*command: str | Path) -> str:
    try:
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    except FileNotFoundError:
        sys.exit(f"{command[0]} is not installed; it is in Debian's package llvm-{find_llvm_version()}")


def find_llvm_version() -> str:
    return subprocess.check_output(["rustc", "-vV"], text=True).partition("LLVM version: ")[2].partition(".")[0]


def compile_object(directory: Path, llvm_version: str) -> Path:
    name = "epochwall_flow_cache_program"
    library, ir_file, object_file = directory / f"lib{name}.rlib", directory / "program.ll", directory / "program.o"
    run_command("rustc", *RUSTC_OPTIONS, f"--crate-name={name}", CRATE / "src/lib.rs", "-o", library)
    run_command(
        "rustc", *RUSTC_OPTIONS, f"--extern={name}={library}", "--emit=llvm-ir", CRATE / "tcx/lib.rs", "-o", ir_file
    )
    ir_file.write_text(re.sub(HOST_ATTRIBUTES, "", ir_file.read_text(), flags=re.MULTILINE))
    run_command(f"opt-{llvm_version}", "-mtriple=bpfel", "-mcpu=v3", "-O2", "-S", ir_file, "-o", ir_file)
    ir_file.write_text(RELAXED_ACCESS.sub(r"\1 volatile \2,", ir_file.read_text()))
    run_command(f"llc-{llvm_version}", "-mtriple=bpfel", "-mcpu=v3", "-filetype=obj", ir_file, "-o", object_file)
    return object_file


def extract_instructions(object_file: Path, llvm_version: str) -> bytes:
    """Turns each address in `MEMORY` into an offset in the value of a map, whose descriptor the agent fills in."""
    code_file = object_file.with_suffix(".bin")
    run_command(f"llvm-objcopy-{llvm_version}", "-O", "binary", "--only-section=.text", object_file, code_file)
    code = bytearray(code_file.read_bytes())
    listing = run_command(f"llvm-objdump-{llvm_version}", "--reloc", object_file)
    listing = listing.split("RELOCATION RECORDS FOR [.text]:")[1].partition("RELOCATION RECORDS")[0]
    for position, kind, symbol in re.findall(r"^([0-9a-f]{16}) +(\S+) +(\S+)$", listing, flags=re.MULTILINE):
        if (kind, symbol) != ("R_BPF_64_64", "MEMORY"):
            sys.exit(f"the program refers to {symbol} ({kind}); it must be one function that cannot panic")
        opcode, registers, offset, _ = WIDE_LOAD.unpack_from(code, int(position, 16))
        WIDE_LOAD.pack_into(code, int(position, 16), opcode, registers | BPF_PSEUDO_MAP_VALUE << 4, 0, offset)
    return bytes(code)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="compare the result with the committed file")
    arguments, llvm_version = parser.parse_args(), find_llvm_version()
    with tempfile.TemporaryDirectory() as directory:
        code = extract_instructions(compile_object(Path(directory), llvm_version), llvm_version)
    if not arguments.check:
        PROGRAM_FILE.write_bytes(code)
    elif code != PROGRAM_FILE.read_bytes():
        sys.exit(f"{PROGRAM_FILE} differs from what its source compiles to; run {sys.argv[0]}")
    print(f"{PROGRAM_FILE.name}: {len(code) // 8} instructions")


if __name__ == "__main__":
    main()
