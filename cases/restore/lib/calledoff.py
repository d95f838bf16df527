"""A move that is called off after its only page has reached the log of the target's leader, and no other."""
import glob, itertools, types
from fleet import *


def called_off_move(fleet):
    """Leaves the home in cell a, with the value "saved", and cell b with no replica but that of its former leader. In the control, that leader never gets the page."""
    groups = fleet.groups()
    voters = {name: set(group["voters"]) for name, group in groups.items()}
    cells = sorted(name for name in voters if name.startswith("cell-"))

    def choices():
        for a, b in itertools.permutations(cells, 2):
            lives = lambda name: len(voters[name] - voters[a]) >= 3
            if not voters[a] & voters[b] and lives("root") and any(lives(c) and lives("region-" + c.split("-")[1]) for c in cells if c != b):
                yield a, b

    choice = next(choices(), None)
    need(choice, f"no cells fit: {voters}")
    a, b = choice
    home, near = groups[a]["homes"][0], groups[a]["leader"]
    at, key = sorted(set(fleet.sites) - voters[a] - voters[b])[-1], home + "/k"
    owner, fence = fleet.own(key, "--name", "old", "--pool", "p", "--ttl", "10s", at=near)
    fleet.json("put", key, "older-value", "--fence", fence, at=near)
    fleet.fill(f"{home}/bulk", 4, 100_000, at=near, pool="")
    folder = lambda s: f"{fleet.data(s)}/replicas-v1/{int(b.split('-')[1]) << 16 | int(b.split('-')[2])}"
    has_page = lambda s: sp.run(["grep", "-rqs", "older-value", folder(s)]).returncode == 0

    def hold_up(senders, receivers):
        """Large packets do not pass. That only times the crash."""
        these, those = (", ".join(fleet.ip[s] for s in side) for side in (senders, receivers))
        sh(f"nft 'flush ruleset; add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
           f"add rule ip cut in ip saddr {{ {these} }} ip daddr {{ {those} }} ip length > 3000 drop'")

    hold_up(voters[a], voters[b])
    move = spawn(fleet.argv("admin", "move-home", home, b, "--timeout", "50s", at=at), stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    need(until(lambda: home in fleet.groups(at=at).get(a, {}).get("moving_homes", []), 20, .1), "the home was not frozen")
    if CONTROL:
        leader = fleet.groups(at=at)[b]["leader"]
    else:
        hold_up(voters[b], voters[b])
        leader = until(lambda: next(filter(has_page, voters[b]), None), 8, .02)
        need(leader, "the page did not arrive")
        time.sleep(.1)
    followers = sorted(voters[b] - {leader})
    print(f"{home} is moving from {a} to {b}, whose leader {leader} crashes with {followers[:2]}")
    fleet.kill(leader, *followers[:2])
    need(not any(map(has_page, followers)), "a follower has the page")
    fleet.heal()
    time.sleep(11)
    fleet.start(*followers[:2])
    outcome = move.communicate()[0].strip()
    print("move-home:", outcome)
    need("called off" in outcome, "the move was not called off")
    need(until(lambda: fleet.run("put", key, "saved-value", "--fence", fence, at=near)[0] == 0, 15), "the owner has lost its lease")

    others = [s for s in fleet.sites if s != leader and os.path.isdir(folder(s))]
    fleet.ruin(b, others)
    fleet.start(leader)
    return types.SimpleNamespace(a=a, b=b, key=key, owner=owner, fence=fence, near=near, at=at, voters=sorted(voters[a]))
