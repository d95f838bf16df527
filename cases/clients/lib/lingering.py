"""Drives lingerer.go, which must be the lab's first program."""
import json
from clientlab import Controller


def controller(c, name, site=0, **terms):
    opened = Controller(c, [c.sites[site]["addr"]])
    opened.must("open", name=name, **terms)
    return opened


def records(c, prefix):
    return [json.loads(line) for line in c.run("list", prefix, "--json", "--addr", c.sites[0]["addr"]).stdout.splitlines()]


def owners(c, prefix):
    return [record["owner"].partition("@")[0] for record in records(c, prefix)]


def queue_of(c, key):
    return records(c, key)[0].get("queue", [])
