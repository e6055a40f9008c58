"""Steps the wall clocks of nodes and commands. Needs libfaketime."""

import glob

from driver.cluster import Cluster


def find_faketime_library():
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return library


def build_faketime_prefix(wall_time):
    """Returns the prefix of a command whose wall clock is `wall_time`, an offset or a date in libfaketime's syntax."""
    return ["env", f"LD_PRELOAD={find_faketime_library()}", f"FAKETIME={wall_time}", "DONT_FAKE_MONOTONIC=1"]


class ClockCluster(Cluster):
    """`set_clock_offset` steps the wall clock of host-0 while it runs."""

    def set_clock_offset(self, offset_seconds):
        (self.directory / "offset.new").write_text(f"{offset_seconds:+}\n")
        (self.directory / "offset.new").rename(self.directory / "offset")

    def build_command(self, node):
        variables = [f"LD_PRELOAD={find_faketime_library()}", f"FAKETIME_TIMESTAMP_FILE={self.directory / 'offset'}"]
        variables += ["FAKETIME_CACHE_DURATION=1", "DONT_FAKE_MONOTONIC=1"]
        return ["env", *variables] * (node == "host-0") + super().build_command(node)
