#!/usr/bin/env python3
"""Says where to look for a feeder's fault, as main.go does, with only Python's standard library.

A gateway that is gone may have lost only its radio. So this must never open a switch:
only what the reclosers have measured can decide that.
"""
import argparse
import bisect
import http.client
import json
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

# An agent sends a heartbeat each second, and ends a stream at its timeout.
STREAM_TIMEOUT_S, PATIENCE_S = 10, 15
BROKEN = (OSError, http.client.HTTPException, ValueError)


class Feeder:
    def __init__(self, api, prefix):
        self.api, self.prefix = api, prefix
        # The gateways that have stopped answering, each with whether it has been reported gone.
        self.missing = {}
        self.up = set()
        # Holds while the watch's list is complete, and not just that of one side of a split network.
        self.trusted = False

    def lines(self, path, **query):
        url = f"http://{self.api}{path}?{urllib.parse.urlencode({'prefix': self.prefix, **query})}"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=PATIENCE_S) as answer:
                yield from map(json.loads, answer)
        except urllib.error.HTTPError as refusal:
            if refusal.code != http.HTTPStatus.SERVICE_UNAVAILABLE:
                sys.exit(refusal.read().decode().strip())

    def watch(self):
        # A new watch names only the living, so all that were up are missing until it has.
        self.missing.update(dict.fromkeys(self.up, False))
        self.up, self.trusted = set(), False
        for event in self.lines("/v1/watch"):
            self.note(event)
            if self.trusted and not all(self.missing.values()):
                self.survey()

    def note(self, event):
        kind, gateway = event["event"], event.get("gateway", {}).get("id")
        self.up.discard(gateway)
        if kind == "up":
            self.up.add(gateway)
        if kind == "up" or kind == "down" and event["reason"] == "left":  # A clean stop is no fault.
            self.missing.pop(gateway, None)
        elif kind in ("suspect", "down"):
            self.missing.setdefault(gateway, False)
        elif kind == "error":
            self.trusted = False
        elif kind in ("synced", "stale"):
            self.trusted = kind == "synced" and not event.get("partitioned")
            print("synced" if self.trusted else "the feeder cannot be seen just now", flush=True)

    def survey(self):
        """Reads one stream. Without a clean verdict it reports nobody gone, and the next event starts another."""
        reclosers, states = {}, {}
        for line in self.lines("/v1/gateways", stream="true", tag="recloser", timeout=f"{STREAM_TIMEOUT_S}s"):
            if line.get("partitioned") or line.get("status") == "retry":
                return
            if line.get("status") == "complete":
                self.conclude(states, reclosers)
                return
            gateway = line.get("gateway", line)
            states[gateway["id"]] = line["state"]
            reclosers.pop(gateway["id"], None)
            # Of two gateways with one id, either may be the copy. A leaf behind NAT has no address to read it at.
            if "dnp3" in gateway.get("ports", {}) and not line.get("conflict") and gateway.get("address"):
                reclosers[gateway["id"]] = f"{gateway['address'].rpartition(':')[0]}:{gateway['ports']['dnp3']}"
            if line["state"] == "waiting" and self.missing.get(gateway["id"]) is False:
                report(gateway["id"], "is not answering", reclosers)

    def conclude(self, states, reclosers):
        for gateway, reported in sorted(self.missing.items()):
            if states.get(gateway) != "down":
                del self.missing[gateway]
            elif not reported:
                self.missing[gateway] = True
                report(gateway, "is gone", reclosers)


def report(missing, state, reclosers):
    ids = sorted(reclosers)
    after = bisect.bisect(ids, missing)
    for recloser in ids[max(after - 1, 0):after + 1]:
        print(f"{missing} {state}: read the fault indicator of recloser {recloser}, DNP3 at {reclosers[recloser]}", flush=True)
    if not ids:
        print(f"{missing} {state}, and no recloser answers: check the feeder's backhaul too", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-api", "--api", default="127.0.0.1:7471", help="the agent's HOST:PORT")
    parser.add_argument("prefix", help="the feeder, such as 0101000000000000/16")
    feeder = Feeder(**vars(parser.parse_args()))
    while True:
        try:
            feeder.watch()
            print("the feeder cannot be seen just now: the agent has ended or refused the watch", flush=True)
        except BROKEN as error:
            print(f"the feeder cannot be seen just now: {error}", flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
