"""The binary under test, and the checkout."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
# The highest level that the binary under test supports.
FEATURE_LEVEL = 5


def get_binary():
    return os.path.abspath(os.environ["EPOCHWALL_BINARY"])
