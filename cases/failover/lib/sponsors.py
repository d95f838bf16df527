"""Finds sponsors from outside."""

import re
import subprocess
import time

from wan import Fleet, need, sh


def near_sponsor(f: Fleet, site: str, region: int) -> str:
    """A site's sponsor in its own region is the other site there to which it sends full datagrams."""
    sh("nft 'add set ip f full { type ipv4_addr; flags dynamic; }'")
    sh(f"nft 'add rule ip f faults ip saddr {f.ip[site]} udp length > 1200 add @full {{ ip daddr }}'")
    time.sleep(4)
    f.heal()
    listed = subprocess.run(["nft", "list", "set", "ip", "f", "full"], capture_output=True, text=True).stdout
    found = [s for s in f.region(region) if s != site and f.ip[s] in re.findall(r"[\d.]+", listed)]
    need(len(found) == 1, f"{site} has these sponsors in its region: {found}")
    return str(found[0])
