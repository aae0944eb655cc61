"""Starts clusters whose gateways serve HTTPS, for SDK clients."""

import re
import socket
import subprocess
from pathlib import Path

import listcast
from harness.local_cluster import Cluster


def get_certificate_file(cluster: Cluster) -> Path:
    return cluster.directory / "certificate.pem"


def list_urls(cluster: Cluster) -> list[str]:
    return [gateway["url"] for gateway in cluster.read_nodes("gateway").values()]


def start_gateway(cluster: Cluster, name: str, *arguments: object) -> None:
    files = ["--tls-certificate", get_certificate_file(cluster)]
    cluster.start_node(name, *files, "--tls-key", cluster.directory / "key.pem", *arguments)


def start_with_tls(cluster: Cluster, *gateway_arguments: object) -> None:
    """Gives all gateways https:// URLs and one self-signed certificate, and starts all nodes."""
    gateways = cluster.read_nodes("gateway")
    hosts = [gateway["http_address"].rsplit(":", 1)[0] for gateway in gateways.values()]
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=gateway -addext".split()
    command.append("subjectAltName=" + ",".join(f"IP:{host}" for host in hosts))
    files = ["-out", get_certificate_file(cluster), "-keyout", cluster.directory / "key.pem"]
    subprocess.run([*command, *map(str, files)], check=True, capture_output=True)
    text = cluster.cluster_file.read_text()
    text = re.sub('http_address = "(.*)"', r'\g<0>\nurl = "https://\1"', text)
    cluster.cluster_file.write_text(text)
    for name in gateways:
        start_gateway(cluster, name, *gateway_arguments)
    cluster.start_all()


def create_context(cluster: Cluster) -> listcast.Context:
    return listcast.Context(urls=list_urls(cluster), ca_file=get_certificate_file(cluster))


def encode_address(address: str) -> bytes:
    """Returns an IPv4 address and port as node lists and tunnels carry them."""
    host, port = address.split(":")
    return socket.inet_aton(host)[::-1] + int(port).to_bytes(2, "little")


def read_gateway_metric(cluster: Cluster, name: str, sample: str) -> float:
    """`sample` follows listcast_gateway_, and includes the labels. An absent one is 0."""
    text = cluster.fetch_text(name, "/metrics")
    match = re.search(f"^listcast_gateway_{re.escape(sample)} (.*)$", text, re.MULTILINE)
    return float(match[1]) if match else 0
