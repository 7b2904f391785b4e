"""Real, silent partitions: the probe runs in a network namespace of its own, where nftables drops the packets between chosen nodes."""

import os
import re
import subprocess
import sys
from collections.abc import Sequence

from .nodes import Node, config_path
from .scene import Scene, start, stop
from .verdict import unstaged


def isolate() -> None:
    """Starts the probe again in a new network namespace. Needs root, iproute2 and nftables."""
    if not os.environ.get("IN_OWN_NETWORK"):
        if subprocess.run("unshare -n nft add table ip test", shell=True, capture_output=True).returncode:
            unstaged("it needs root and nftables")
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.orig_argv[1:]], {**os.environ, "IN_OWN_NETWORK": "1"})
    subprocess.run("ip link set lo up", shell=True, check=True)


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Network:
    """Restarts every node under a group id of its own, by which the firewall knows the connections that it dials."""

    def __init__(self, mesh: Scene) -> None:
        self.mesh, self.nodes = mesh, mesh.layout["nodes"]
        nft("add table ip cuts\nadd chain ip cuts out { type filter hook output priority 0; }\nadd chain ip cuts in { type filter hook input priority 0; }\n")
        for nth, node in enumerate(self.nodes):
            node["group"] = 5000 + nth
            nft(f"add set ip cuts p{5000 + nth} {{ type inet_service . inet_service; flags dynamic; size 65535; }}\n"
                f"add rule ip cuts out tcp flags == syn meta skgid {5000 + nth} add @p{5000 + nth} {{ tcp sport . tcp dport }}\n")
        stop(mesh, *self.nodes)
        for node in self.nodes:
            self.start(node)

    def start(self, node: Node) -> None:
        start(self.mesh, node, before=lambda: os.setgid(node["group"]))

    def named(self, pattern: str) -> list[Node]:
        return [node for node in self.nodes if re.fullmatch(pattern, node["name"])]

    def forget_connections(self, nodes: Sequence[Node], verdict: str = "drop") -> None:
        """As a NAT router or a firewall does that restarts: the connections that these nodes have are dead, and new ones work at once."""
        nft("add set ip cuts new { type inet_service . inet_service; flags dynamic; size 65535; }\n"
            "add rule ip cuts out tcp flags == syn add @new { tcp sport . tcp dport }\n"
            "add rule ip cuts in tcp sport . tcp dport @new accept\nadd rule ip cuts in tcp dport . tcp sport @new accept\n"
            "add rule ip cuts in tcp flags rst accept\n")
        self.drop(nodes, self.nodes, verdict=verdict)

    def drop(self, senders: Sequence[Node], receivers: Sequence[Node], both_ways: bool = True, verdict: str = "drop") -> None:
        """Drops what the first nodes send to the others, whichever of them dialled."""
        rules = []
        for near, far in [(senders, receivers), (receivers, senders)][:1 + both_ways]:
            for one, other in ((one, other) for one in near for other in far if one is not other):
                rules += [f"tcp sport . tcp dport @p{one['group']} tcp dport {port}" for port in self.ports(other)]
                rules += [f"tcp dport . tcp sport @p{other['group']} tcp sport {port}" for port in self.ports(one)]
        nft("".join(f"add rule ip cuts in {rule} {verdict}\n" for rule in rules))

    def heal(self) -> None:
        nft("flush chain ip cuts in\n")

    @staticmethod
    def ports(node: Node) -> list[str]:
        return re.findall(r'^(?:peer_)?listen = ".*:(\d+)"', config_path(node).read_text(), re.M)
