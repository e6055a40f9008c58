"""`neutron-epochwall-sync` compares all resources, and exits with 0 once Epochwall enforces Neutron's state."""

import logging
import sys

from oslo_config import cfg
from oslo_db import options as db_options

from . import config
from .client import EpochwallError
from .reconciler import Reconciler
from .synchronizer import Synchronizer

# A policy can be deleted only after the resources that name it have been written.
REPLAY_COUNT = 3


def main() -> None:
    logging.basicConfig(format="%(levelname)s: %(message)s")
    config.register_options()
    db_options.set_defaults(cfg.CONF)
    try:
        cfg.CONF(sys.argv[1:], project="neutron", description=__doc__)
        options = cfg.CONF[config.GROUP]
        reconciler = Reconciler(Synchronizer(config.create_client()), options.timeout, options.comparison_interval)
        reconciler.wait_for_revocations()
        print(f"{reconciler.compare_resources()} resources differed")
        if all(
            reconciler.replay_journal(min_age_s=0, placement_timeout_s=options.timeout) for _ in range(REPLAY_COUNT)
        ):
            sys.exit("error: some resources are not enforced")
    except (cfg.Error, EpochwallError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
