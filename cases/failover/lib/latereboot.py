"""A cell loses its own region, and one of its three remaining voters reboots well after the 5 s in which that may stop it."""
from typing import Callable

from wan import *

KEY, REBOOT_AFTER = "r0-s0/radio", 8.5


def reboot_late(f: Fleet, ttl: str, meanwhile: Callable[[list[str]], None] = lambda sites: None) -> None:
    """The owner dies with the region. meanwhile() gets the sites that neither vote nor fail. Ends with the verdict."""
    _, voters = f.cell(KEY)
    spare = f.but(*voters, *f.region(0))
    owner, waiter = f.controller("owner", "r0-s1", ttl=ttl), f.controller("waiter", spare[0], write=100)
    owner.take(KEY)
    f.queue(waiter, KEY)
    meanwhile(spare)
    sleep(3)
    dark = f.cut(f.region(0), f.region(1) + f.region(2))
    owner.kill()
    f.power_off(*f.region(0))
    sleep(dark + REBOOT_AFTER - now())
    f.power_off(voters[3])
    sleep(1)
    f.start(voters[3])
    back = now()
    saved = until(lambda: waiter.seen("written", back), 40)
    print("the waiter saw:", waiter.story(dark))
    print(*f.cli("status", at=spare[0])[1].splitlines()[:6], sep="\n")
    seconds = saved[0]["at"] - back if saved else None
    verdict(not saved or seconds > 15, f"seconds from the voter's return to the waiter's next saved write: {took(seconds, 40)}")
