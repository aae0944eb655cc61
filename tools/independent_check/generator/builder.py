"""Draws the parts of a scenario file: topology, media, home links, calls and churn."""
import math
import random
from typing import Any

from ..history import Json

MAX_ONE_WAY_DELAY_MS = 170
# These counts are 0 whatever the faults are.
SAFETY_METRICS = {
    "acknowledged_change_loss_count": "P1", "unrequested_removal_count": "P1",
    "membership_regression_count": "P2", "delivery_after_leave_request_count": "P3",
    "delivery_after_leave_ack_count": "P3", "duplicate_count": "P4", "out_of_order_count": "P4",
    "unreported_gap_count": "P4", "invalid_delivery_count": "P4", "false_blame_count": "P7",
    "adjacent_link_blame_count": "P7", "refused_join_applied_count": "P8"}


class ScenarioBuilder:
    def __init__(self, name: str, seed: int) -> None:
        self.random = random.Random(name)
        self.scenario: Json = {
            "name": name, "seed": seed, "warmup_s": self.random.choice([2, 3, 5]),
            "environment": {"machine_count": 1, "cores_per_machine": 8},
            "calls": [], "media": self._draw_media(),
            "home_links": {"classes": [], "queue_limit_ms": self.random.choice([100, 200, 400]),
                           "nat_mapping_timeout_s": self.random.choice([20, 30]),
                           "nat_rebinds": []},
            "churn": {"phases": [], "events": []}, "faults": [], "expect": []}
        self.sites: list[str] = []
        self.replica_sites: list[str] = []
        for metric, promise in SAFETY_METRICS.items():
            self.add_expectation(promise, metric, "==", 0)

    def add_sites(self, relay_counts: list[int]) -> None:
        """Draws each site's size from `relay_counts`. Delays are distances in a plane."""
        self.sites = [f"site{index}" for index in range(self.random.choice([3, 3, 4, 5]))]
        points = {site: (self.random.random(), self.random.random()) for site in self.sites}
        scale = self.random.choice([20, 60, MAX_ONE_WAY_DELAY_MS, MAX_ONE_WAY_DELAY_MS]) / max(
            math.dist(first, second) for first in points.values() for second in points.values())
        self.replica_sites = self.random.sample(self.sites, 5 if len(self.sites) == 5 else 3)
        self.scenario.update(
            sites=[{"name": site, "region": "west" if points[site][0] < 0.5 else "east",
                    "relay_count": self.random.choice(relay_counts),
                    "participant_weight": self.random.choice([2, 3, 8])} for site in self.sites],
            inter_site_one_way_delay_ms={source: {
                site: max(0.25, round(math.dist(points[source], points[site]) * scale))
                for site in self.sites} for source in self.sites},
            directory={"replica_sites": self.replica_sites})

    def add_home_link(self, name: str, share: float, **overrides: float) -> None:
        self.scenario["home_links"]["classes"].append({
            "name": name, "share": share, "up_mbps": self.random.choice([20, 50, 500]),
            "down_mbps": self.random.choice([100, 500]),
            "delay_ms": self.random.choice([1, 4, 12, 25]),
            "jitter_ms": self.random.choice([0, 0, 2, 8]), "loss_percent": 0,
            "mean_burst_packets": 1, "reorder_percent": 0,
            "mtu_bytes": self.random.choice([1280, 1400, 1492, 1500]),
            "nat_filtering": self.random.choice(
                ["address_and_port_dependent", "endpoint_independent"]), **overrides})

    def add_calls(self, name: str, count: int, media_shares: dict[str, float],
                  **overrides: Any) -> None:
        self.scenario["calls"].append({
            "name": name, "count": count, "media_shares": media_shares,
            "size_distribution": {"3": 0.4, "5": 0.4, str(self.random.randint(7, 12)): 0.2},
            "site_locality": {"single_site": 0.2, "same_region": 0.1, "global": 0.7},
            "synchronized_frames": self.random.random() < 0.2, **overrides})

    def add_churn(self, start: float, end: float, rate: float, **options: Any) -> None:
        self.scenario["churn"]["phases"].append({
            "from_s": start, "to_s": end, "joins_per_s": rate, "leaves_per_s": rate,
            "source_specific_leaves_per_s": rate / 2, "source_specific_joins_per_s": rate / 2,
            **options})

    def add_event(self, time: float, operation: str, target: Json, **options: Any) -> None:
        self.scenario["churn"]["events"].append({
            "at_s": round(time, 2), "operation": operation, "target": target,
            "spread_s": self.random.choice([0, 0.3, 1]), **options})

    def add_rebind(self, time: float, target: Json) -> None:
        self.scenario["home_links"]["nat_rebinds"].append({
            "at_s": round(time, 2), "target": target,
            "change": self.random.choice(["port", "address_and_port"])})

    def add_fault(self, start: float, end: float | None, action: str, target: Json,
                  **options: Any) -> str:
        """Adds a fault that ends at `end`, or never if that is None. Returns its id."""
        faults = self.scenario["faults"]
        fault_id = f"fault{len(faults)}"
        undo_action = {"kill": "restart", "pause": "resume"}.get(action, "heal")
        if undo_action != "heal":
            target = {**target, "alias": fault_id}
        faults.append({"at_s": round(start, 2), "action": action, "target": target,
                       "id": fault_id, **options})
        if end is not None:
            faults.append({"at_s": round(end, 2), "action": undo_action,
                           "target": {"fault" if undo_action == "heal" else "ref": fault_id}})
        return fault_id

    def add_expectation(self, promise: str, metric: str, operator: str, threshold: float,
                        window: tuple[float, float] | None = None, **filters: Any) -> None:
        self.scenario["expect"].append({
            "promise": promise, "metric": metric, "operator": operator, "threshold": threshold,
            **({"window_s": [round(time, 2) for time in window]} if window else {}),
            **({"filter": filters} if filters else {})})

    def build_scenario(self) -> Json:
        for steps in (self.scenario["faults"], self.scenario["churn"]["events"],
                      self.scenario["home_links"]["nat_rebinds"]):
            steps.sort(key=lambda step: step["at_s"])
        return self.scenario

    def _draw_media(self) -> Json:
        audio = {"pps": 50, "payload_bytes_distribution": {"40": 0.3, "90": 0.5, "200": 0.2}}
        camera, thumbnail = ({
            "bit_rate_mbps": bit_rate_mbps, "fps": fps,
            "frame_size_coefficient_of_variation": self.random.choice([0.1, 0.25, 0.5]),
            "keyframe_interval_s": self.random.choice([2, 4, 10]),
            "keyframe_size_ratio": self.random.choice([4, 8, 12]),
            "keyframe_on_join": self.random.random() < 0.8,
            "max_packet_bytes": self.random.choice([1000, 1200, 1200, 1472]),
            "pacing_rate_multiple": self.random.choice([None, 2.5])}
            for bit_rate_mbps, fps in ((1.5, 30), (0.3, 15)))
        return {"camera": {"audio": audio, "video": camera},
                "muted": {"audio": None, "video": thumbnail},
                "voice": {"audio": audio, "video": None}, "idle": {"audio": None, "video": None}}
