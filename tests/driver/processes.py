"""States and command lines of processes."""

import os
from pathlib import Path


def has_exited(process_id):
    """A process whose main thread is a zombie has exited once no other thread is left."""
    try:
        state = read_state(Path(f"/proc/{process_id}/stat"))
        return state == "Z" and len(os.listdir(f"/proc/{process_id}/task")) == 1
    except (FileNotFoundError, ProcessLookupError):
        return True


def is_process_running(process_id):
    return not has_exited(process_id)


def is_stopped(process_id):
    return set(map(read_state, Path(f"/proc/{process_id}/task").glob("*/stat"))) == {"T"}


def read_state(stat_file):
    return stat_file.read_text().rpartition(")")[2].split()[0]


def get_option(arguments, option):
    return arguments[arguments.index(option) + 1]


def replace_option(arguments, option, value):
    index = arguments.index(option) + 1
    return [*arguments[:index], value, *arguments[index + 1 :]]
