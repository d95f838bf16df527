"""Nine sites in three regions, 80 ms apart, and the faults that stop a cell although most of its voters reach each other."""

import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", "..", "lib"))
import harness, launcher, routed
from harness import now, sleep

KEY = "r0-s0/radio"


class Fleet(routed.Fleet):
    def __init__(self):
        super().__init__(launcher.site_names([3, 3, 3]), lambda a, b: 80)
        self.route_evenly(40)
        for site in self.sites:
            r, s = launcher.numbers_of(site)
            self.plug(site, f"10.{r + 1}.{s + 1}", site)
        self.launch()
        harness.need(self.grants("r1-s0", now(), 20), "no first grant")
        sleep(2)
        self.voters = self.json("locate", KEY)["voters"]
        self.far = next(site for site in reversed(self.voters) if site.startswith("r2"))

    def grants(self, site, since, limit=30):
        """Seconds until a controller at a site is granted the record, or None."""
        while now() < since + limit:
            argv = [*self.inside[site], self.bin, "hold", KEY, "--addr", self.addr(site), "--timeout", "3s", "--", "true"]
            if harness.sp.run(argv, capture_output=True).returncode == 0:
                return round(now() - since, 1)
            sleep(0.2)

    # Each scene returns the seconds from when most voters run and reach each other until a grant.

    def reboot_after(self, reboots):
        self.power_off(*self.region(0))
        sleep(0.5)
        (self.power_off if reboots else self.kill)(self.far)
        sleep(1)
        self.start(self.far)
        return self.grants("r1-s0", now())

    def reboot_before(self, reboots):
        (self.power_off if reboots else self.kill)(self.far)
        sleep(15)
        self.power_off(*self.region(0))
        sleep(5)
        self.start(self.far)
        return self.grants("r1-s0", now())

    def moving_split(self, moves):
        self.cut(self.region(0))
        sleep(4.5)
        return self.grants("r2-s0", self.cut(self.region(1), anew=True) if moves else now())

    def power_cut(self, stays_away):
        self.power_off(*self.sites)
        self.start(*(self.but(self.far) if stays_away else self.sites))
        return self.grants("r1-s0", now())


def play(scene):
    """The scene is told whether to play its second fault."""
    seconds = scene(Fleet(), not harness.CONTROL)
    harness.verdict(seconds is None or seconds > 15, f"seconds until a grant: {'none in 30' if seconds is None else seconds}")
