"""The section `[epochwall]` of Neutron's configuration."""

from pathlib import Path

from oslo_config import cfg

from .client import Client

GROUP = "epochwall"
OPTIONS = [
    cfg.ListOpt("api_urls", required=True, help="The https:// URLs of the store nodes."),
    cfg.StrOpt("token_file", required=True, help="A file that holds a token with the role delegate."),
    cfg.StrOpt("ca_file", help="The authority of the API's certificates. By default, the system's."),
    cfg.ListOpt(
        "segments",
        required=True,
        help="The segments that the hosts' bridge carries, each as NETWORK_TYPE or NETWORK_TYPE:PHYSICAL_NETWORK.",
    ),
    cfg.IntOpt("timeout", default=20, min=1, help="Seconds that a request waits for enforcement before it fails."),
    cfg.IntOpt("comparison_interval", default=600, min=1, help="Seconds between two comparisons of all resources."),
]


def register_options() -> None:
    cfg.CONF.register_opts(OPTIONS, GROUP)


def create_client() -> Client:
    options = cfg.CONF[GROUP]
    for option in OPTIONS:
        if option.required and not options[option.name]:
            raise cfg.RequiredOptError(option.name, cfg.OptGroup(GROUP))
    return Client(options.api_urls, Path(options.token_file).read_text().strip(), options.ca_file)
