"""The outcomes that say nothing about a case's bug."""


class SetupError(RuntimeError):
    """A step before or around the trigger has failed."""


class BusyMachineError(Exception):
    """The machine's other load has the same effect as the bug."""


def require(condition, message):
    if not condition:
        raise SetupError(message)
