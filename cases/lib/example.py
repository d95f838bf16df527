"""The fleet of examples/topology/three-regions.yaml, with host names and TLS. Commands are typed in full."""

import os
import shutil
import subprocess as sp
import tempfile
from typing import Any

import launcher
from harness import CHECKOUT, DIR

SITES = ["nyc", "bos", "sfo", "sea", "ams", "fra"]


def addr(name: str) -> str:
    return f"{name}.example.com:7400"


class Fleet(launcher.Fleet):
    sets_marks = False
    command_seconds = 60

    def __init__(self) -> None:
        """Go to a new folder that has the topology, as its operator would."""
        super().__init__(list(SITES), tls=True)
        self.folder = tempfile.mkdtemp(dir=DIR)
        self.dir, self.topology, self.data_root = "fleet", "topology.yaml", "data"
        os.chdir(self.folder)
        shutil.copy(f"{CHECKOUT}/examples/topology/three-regions.yaml", self.topology)
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            del os.environ[name]
        self.env = os.environ | {"KESTREL_IDENTITY": self.operator}

    def addr(self, *sites: str) -> str:
        return ",".join(map(addr, sites))

    def log_file(self, site: str) -> str:
        return f"{site}.log"

    def usual_site(self) -> str:
        return "sfo"

    def attempt(self, *args: object, timeout: float | None = None, **where: Any) -> sp.CompletedProcess[str]:
        argv = self.argv(*args, at=where.get("at", False))
        return sp.run(
            argv, capture_output=True, text=True, env=self.env, timeout=timeout or self.command_seconds
        )
