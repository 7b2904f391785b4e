"""deploy/README.md and operating.md give nodes each other's host names, and promises.md lists a lab as `unreachable` only if "no path leads to it".
But a dial has 5 s for the name, for all its addresses one after another, and for the handshake. So if the first of two name servers is silent (the resolver waits 5 s for it),
or the first of a name's two addresses is, every dial fails, for good, while other programs on that machine connect. Needs root and nftables; changes nothing outside its own namespaces."""
import re, socket, struct, subprocess, sys, threading, time

from checks.harness.nodes import config, config_path
from checks.harness.scene import staged, start, stop
from checks.harness.silent_cuts import isolate, nft
from checks.harness.spectra import entry
from checks.harness.verdict import judge, unstaged, until, within
isolate()

FIRST, SECOND, DEAD_ADDRESS = "127.0.0.53", "127.0.0.54", "::1"


def name_server(address):
    """`one.test` has an IPv4 address, and `two.test` an IPv6 address as well."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, asker = server.recvfrom(512)
        question = query[12:query.index(b"\0", 12) + 5]
        kind = question[-3]
        data = socket.inet_aton("127.0.0.1") if kind == 1 else socket.inet_pton(socket.AF_INET6, DEAD_ADDRESS) if b"two" in question else b""
        record = b"\xc0\x0c" + struct.pack(">HHIH", kind, 1, 60, len(data)) + data if data else b""
        server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, bool(data), 0, 0) + question + record, asker)


def restart_lab(host, dropped):
    nft("flush chain inet names in\n" + (f"add rule inet names in {dropped} drop\n" if dropped else ""))
    with staged("--labs", 1) as mesh:
        (resolver := mesh.folder / "resolv.conf").write_text(f"nameserver {FIRST}\nnameserver {SECOND}\n")
        with_resolver = ["unshare", "-m", "sh", "-c", f'mount --bind "{resolver}" /etc/resolv.conf && exec "$@"', "-"]
        lab = mesh.nodes("lab")[0]
        until("a deposit is taken", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        port = config(lab)["role"]["lab"]["leaves"][0].rsplit(":")[1]
        stop(mesh, lab)
        config_path(lab).write_text(re.sub(r"(?m)^(leaves|directory) = .*", lambda line: line[0].replace("127.0.0.1", host), config_path(lab).read_text()))
        lab["argv"] = with_resolver + lab["argv"]
        start(mesh, lab)
        other = subprocess.Popen([*with_resolver, sys.executable, "-c", f"import socket; socket.create_connection(('{host}', {port}), 8)"])
        is_covered = within(35, lambda: mesh.ask("PEPTIDEWWK")[0])
        if other.wait():
            unstaged("no other program reaches the leaf either")
        return None if is_covered else f"35 s after its start the lab is {mesh.ask('PEPTIDEWWK')[1]['missing']}, though Python connects to its leaf"


def control():
    return restart_lab("one.test", None) or restart_lab("two.test", None)


def first_name_server_is_silent():
    return restart_lab("one.test", f"ip daddr {FIRST}")


def first_address_is_silent():
    return restart_lab("two.test", f"ip6 daddr {DEAD_ADDRESS} meta l4proto tcp")


nft("add table inet names\nadd chain inet names in { type filter hook input priority 0; }\n")
for address in (FIRST, SECOND):
    threading.Thread(target=name_server, args=(address,), daemon=True).start()
judge(control, first_name_server_is_silent, first_address_is_silent)
