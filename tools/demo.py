"""`make demo`: a three-site call on real processes, then a dead relay and a lossy link.

Exits with code 1 if a frame differs, a link carries extra copies, or a promise is broken.
"""

import collections
import signal
import socket
import sys
import tempfile
import textwrap
import time
from pathlib import Path

from harness import media
from harness.bridged_call import BridgedCall
from harness.local_cluster import Cluster, wait_until
from harness.udp_proxy import UdpProxy

SITES = {
    "ann": "site-0",
    "bob": "site-0",
    "cat": "site-1",
    "dan": "site-1",
    "eve": "site-2",
    "fay": "site-2",
}
SENDERS = ("ann", "cat", "eve")
CLIP_SECONDS = 5
# Relays count the members' in-band control messages together with their media.
MAX_CONTROL_SHARE = 0.15
MAX_GAP_SECONDS = 1
LINK_LOSS_RATIO = 0.05
MAX_ATTRIBUTION_SECONDS = 15
# Lets a probe of each track cross the lossy link before the trace, and before routes avoid it.
PROBE_SECONDS = 2

# Media records by (source relay, destination relay). The source "" stands for clients.
RecordCounts = collections.Counter[tuple[str, str]]


def check_result(is_expected: bool, message: str) -> None:
    if not is_expected:
        sys.exit(f"FAILED: {message}")


def count_records(cluster: Cluster) -> RecordCounts:
    counts: RecordCounts = collections.Counter()
    for relay in [name for name in cluster.read_nodes("relay") if name in cluster.processes]:
        status = cluster.fetch_json(relay, "/v1/status")
        counts["", relay] += status["counters"]["received_record_count"]
        for link in status["links"]:
            counts[relay, link["neighbor"]] = link["sent_record_count"]
            counts["", link["neighbor"]] -= link["sent_record_count"]
    return counts


def show_decoding(call: BridgedCall, clips: dict[str, Path]) -> None:
    expected = {sender: media.hash_clip(clip) for sender, clip in clips.items()}
    print(f"   {'flow':<12}{'audio frames':>14}{'video frames':>14}")
    for (sender, receiver), decoded in call.read_decoded_frames().items():
        is_exact = decoded == expected[sender] and all(decoded)
        counts = [f"{len(got)}/{len(sent)}" for got, sent in zip(decoded, expected[sender])]
        verdict = "bit-exact" if is_exact else "DIFFERENT"
        print(f"   {sender + ' -> ' + receiver:<12}{counts[0]:>14}{counts[1]:>14}  {verdict}")
        check_result(is_exact, f"{receiver} did not decode exactly what {sender} sent")


def show_copies(cluster: Cluster, records: RecordCounts, packet_counts: dict[str, int]) -> None:
    """Each site has one sender, so a link that leaves a site carries only that sender's packets."""
    relay_sites = {name: relay["site"] for name, relay in cluster.read_nodes("relay").items()}
    print(f"   {'link':<36}{'packets':>8}{'records':>9}{'copies':>8}{'with unicast':>14}")
    for sender, packet_count in packet_counts.items():
        # The sender's own site comes first.
        for site, member_count in collections.Counter([SITES[sender], *SITES.values()]).items():
            is_upload = site == SITES[sender]
            source_site = None if is_upload else SITES[sender]
            copy_counts = []
            for (source, relay), record_count in sorted(records.items()):
                if relay_sites[relay] != site or relay_sites.get(source) != source_site:
                    continue
                copy_counts.append(record_count / packet_count)
                if copy_counts[-1] > MAX_CONTROL_SHARE:
                    print(
                        f"   {(source or sender) + ' -> ' + relay:<36}{packet_count:>8}"
                        f"{record_count:>9}{copy_counts[-1]:>8.2f}"
                        f"{len(SITES) - 1 if is_upload else member_count:>14}"
                    )
            check_result(
                1 <= sum(copy_counts) and max(copy_counts) <= 1 + MAX_CONTROL_SHARE,
                f"the links from {sender} to {site} carried {copy_counts} copies",
            )


def find_busiest_relay(cluster: Cluster, site: str) -> str:
    """Returns the relay of `site` that carries the running call."""
    initial_records = count_records(cluster)
    time.sleep(0.5)
    records = count_records(cluster) - initial_records
    relays = [name for name, relay in cluster.read_nodes("relay").items() if relay["site"] == site]
    return max(relays, key=lambda name: sum(records[link] for link in records if link[1] == name))


def run_call(cluster: Cluster, directory: Path, clips: dict[str, Path]) -> None:
    print(f"\n1. A call of {len(SITES)} in 3 sites. ffmpeg sends Opus and VP8 for {CLIP_SECONDS} s")
    print(f"   as {', '.join(SENDERS)}, and decodes every flow at every receiver.\n")
    with BridgedCall(cluster, directory / "meeting", SITES, SENDERS) as call:
        call.start_decoders()
        initial_records = count_records(cluster)
        call.send_clips(clips)
        records = count_records(cluster) - initial_records
        summaries = call.stop_members()
        show_decoding(call, clips)
    print("\n2. Copies of each packet per link, from the relays' counters.\n")
    show_copies(cluster, records, {name: summaries[name]["sent_packet_count"] for name in SENDERS})


def measure_longest_gap(player: socket.socket, seconds: float) -> float:
    """Returns the longest wait for a datagram during the next `seconds`."""
    times = [time.monotonic()]
    while times[-1] < times[0] + seconds:
        player.recv(1)
        times.append(time.monotonic())
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def kill_relay(cluster: Cluster, call: BridgedCall) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as player:
        player.bind(("127.0.0.1", call.get_output_ports("ann", "cat")[0]))
        player.settimeout(MAX_ATTRIBUTION_SECONDS)
        player.recv(1)
        relay = find_busiest_relay(cluster, SITES["cat"])
        print(f"\n3. ann talks to cat and eve. SIGKILL ends {relay}, which delivers to cat.\n")
        normal_gap = measure_longest_gap(player, 1.5)
        cluster.processes[relay].send_signal(signal.SIGKILL)
        gap = measure_longest_gap(player, 2)
    cluster.wait_for_exit(relay)
    print(f"   longest gap in cat's audio: {normal_gap * 1000:.0f} ms before the failure,", end=" ")
    print(f"{gap * 1000:.0f} ms across it")
    check_result(gap <= MAX_GAP_SECONDS, f"the gap exceeds {MAX_GAP_SECONDS} s")


def print_command(cluster: Cluster, *arguments: str) -> None:
    output = cluster.run_command(*arguments, exit_code=None).stdout
    print(textwrap.indent(f"\n$ listcast {' '.join(arguments)}\n{output.rstrip()}", "   "))


def degrade_link(cluster: Cluster, call: BridgedCall, proxy: UdpProxy) -> None:
    source, destination = (find_busiest_relay(cluster, SITES[name]) for name in ("ann", "eve"))
    print(f"\n4. A proxy outside the nodes drops {LINK_LOSS_RATIO:.0%} of the datagrams")
    print(f"   from {source} to {destination}.\n")
    proxy.loss_ratios[source, destination] = LINK_LOSS_RATIO
    start_time = time.monotonic()

    def list_blamed_hops() -> list[dict[str, str]]:
        verdicts = cluster.fetch_json("monitor-0", "/v1/verdicts")["verdicts"]
        return [verdict["hop"] for verdict in verdicts if verdict["kind"] == "loss"]

    hops = wait_until(list_blamed_hops, MAX_ATTRIBUTION_SECONDS)
    print(f"   After {time.monotonic() - start_time:.1f} s the monitor has a verdict.")
    time.sleep(PROBE_SECONDS)
    print_command(cluster, "loss", "list")
    print_command(cluster, "trace", call.name, "ann", "eve")
    blamed_links = [(hop.get("from"), hop.get("to")) for hop in hops]
    check_result(blamed_links == [(source, destination)], f"the monitor blames {hops}")


def run_demo(directory: Path) -> None:
    clips = {sender: directory / f"{sender}.mkv" for sender in SENDERS}
    for variant, clip in enumerate(clips.values()):
        media.encode_clip(clip, "vp8", CLIP_SECONDS, variant)
    with Cluster(directory / "cluster") as cluster:
        # A link is opened by its lower relay id, so all links to the last site pass the proxy.
        relays = cluster.read_nodes("relay")
        proxied_relays = [name for name, relay in relays.items() if relay["site"] == SITES["eve"]]
        with UdpProxy(cluster, "peer", proxied_relays) as proxy:
            cluster.start_all()
            print(f"Started {len(relays)} relays, 3 directory replicas and a monitor on loopback.")
            run_call(cluster, directory, clips)
            sites = {sender: SITES[sender] for sender in SENDERS}
            with BridgedCall(cluster, directory / "faults", sites, ["ann"]) as call:
                ports = call.get_input_ports("ann")
                call.start_tool(media.build_send_command(clips["ann"], ports, is_looping=True))
                kill_relay(cluster, call)
                degrade_link(cluster, call, proxy)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="listcast-demo-") as temporary_directory:
        run_demo(Path(temporary_directory))
    print("\nThe demo passed. Its processes and files are removed.")
