"""Builds a correct history of 30 s: participants 0 and 1 in one call, and audio from 0 to 1."""
import json

import numpy as np

from independent_check.history import DELIVERY, GAP_REPORT, MEDIA_MAGIC, MEDIA_RECORD, SEND

CALL_ID = 77
PACKET_COUNT, PPS, PAYLOAD_BYTES = 1500, 50, 80
UPLINK = {"kind": "uplink", "participant": 0, "from": "", "to": ""}
RELAY_LINK = {"kind": "relay_link", "participant": 0, "from": "r0", "to": "r1"}


def make_members(participants, excluded_sources=()):
    return [{"participant": each, "member": each + 1, "excluded_sources": list(excluded_sources)}
            for each in participants]


class HistoryBuilder:
    def __init__(self):
        self.scenario = {
            "duration_s": 30, "faults": [], "directory": {"replica_sites": ["a", "b", "c"]},
            "media": {"audio": {"audio": {"pps": PPS}, "video": None},
                      "idle": {"audio": None, "video": None}},
            "home_links": {"classes": [{"loss_percent": 0, "up_mbps": 20, "down_mbps": 20}]}}
        self.send_flags = 0
        self.events, self.extra_records = [], []
        # Sequence numbers: reported as gaps, and neither delivered nor reported.
        self.lost, self.omitted = set(), set()
        for site in range(3):
            self.add_event("node", name=f"d{site}", role="directory", site=site)
            self.add_event("node", name=f"r{site}", role="relay", site=site)
        for number in range(3):
            self.add_event("participant", participant=number, media_profile=min(number, 1),
                           home_link_class=0)
            self.add_event("incarnation", incarnation=number, participant=number, call=0)
        for number in range(2):
            self.add_request(-4 + number, number, "join", version=number + 1)
            self.add_roster(-2.95, number, 2, [0, 1])
            self.add_event("relay_use", -2.9, participant=number, is_uplink=number == 0, relay="r0")
        self.final = self.add_event("final_call", call=0, call_id=CALL_ID, version=2,
                                    members=make_members([0, 1]))
        self.validity = self.add_event("validity", component="proxy", lateness_p99_ms=1,
                                       packet_count=1000, dropped_count=0)

    def add_event(self, event_type, time=None, **keys):
        self.events.append({"type": event_type, **keys})
        if time is not None:
            self.events[-1]["time_ns"] = round(time * 1e9)
        return self.events[-1]

    def add_request(self, time, incarnation, kind, result="saved", version=0, delay=0.1):
        keys = {"incarnation": incarnation, "request": len(self.events)}
        self.add_event("request", time, kind=kind, source=0, **keys)
        self.add_event("outcome", time + delay, result=result, call_id=CALL_ID, version=version,
                       member=incarnation + 1, **keys)

    def add_roster(self, time, incarnation, version, participants, excluded_sources=()):
        self.add_event("roster", time, incarnation=incarnation, call_id=CALL_ID, version=version,
                       members=make_members(participants, excluded_sources))

    def add_fault(self, time, action, nodes=(), hops=(), side_b=(), participants=(), **keys):
        self.add_event("fault", time, fault=len(self.scenario["faults"]), hops=list(hops),
                       target={"nodes": list(nodes), "participants": list(participants)},
                       side_b={"nodes": [], "participants": list(side_b)})
        self.scenario["faults"].append({"action": action, **keys})

    def add_drops(self, hop):
        for second in range(30):
            self.add_event("hop_sample", second + 1, from_ns=second * 10**9, hop=hop,
                           packet_count=100, dropped_count=2)

    def add_verdicts(self, hop, first_second):
        for second in range(first_second, 31):
            self.add_event("verdict", second, hop=hop, is_loss=True)

    def write_files(self, directory):
        records = []
        for sequence in range(PACKET_COUNT):
            time_ns = sequence * 10**9 // PPS
            records.append((time_ns, 0, self.send_flags, sequence, PAYLOAD_BYTES, 0, SEND))
            size, kind = (1, GAP_REPORT) if sequence in self.lost else (PAYLOAD_BYTES, DELIVERY)
            if sequence not in self.omitted:
                records.append((time_ns + 10**7, 1, 1, sequence, size, 0, kind))
        (directory / "0.media").write_bytes(
            MEDIA_MAGIC + np.array(records + self.extra_records, MEDIA_RECORD).tobytes())
        (directory / "0.events.jsonl").write_text("\n".join(map(json.dumps, self.events)))
        (directory / "lab-scenario.json").write_text(json.dumps(self.scenario))
