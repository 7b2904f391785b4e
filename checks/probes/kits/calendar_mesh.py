"""A mesh made as deploy/README.md makes one, on loopback, in which each process has a wall clock that can be stepped.

A small preloaded library (it needs `cc`) adds an offset to the wall clock, and to the kernel's dates on packets, of the
processes started here. The monotonic clock, and the machine's own clock, are left alone.
"""
import json, os, random, signal, socket, struct, subprocess, sys, tempfile, time
from contextlib import contextmanager, suppress
from pathlib import Path

from checks.probes.kits.scene import BINARY, PEAKS, PRECURSORS, call, entry, until

DAY = 86400
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long none; static volatile long *offset = &none;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
    if (file >= 0) { offset = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0); close(file); }
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int outcome = real ? real(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (!outcome && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += *offset;
    return outcome;
}
ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
    ssize_t outcome = syscall(SYS_recvmsg, socket, message, flags);
    if (outcome >= 0) for (struct cmsghdr *c = CMSG_FIRSTHDR(message); c; c = CMSG_NXTHDR(message, c))
        if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMP) ((struct timeval *)CMSG_DATA(c))->tv_sec += *offset;
    return outcome;
}
"""


def unstaged(why):
    print("the scene could not be staged:", why)
    sys.exit(2)


def free_ports():
    """From below the range that the kernel hands to outgoing connections."""
    for port in random.sample(range(12000, 30000), 500):
        with suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield port


class Mesh:
    def __init__(self, folder):
        self.folder, self.running, self.now, self.http, self.curator = folder, {}, 0, {}, {}
        self.ports, self.host = free_ports(), f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
        (folder / "shim.c").write_text(SHIM)
        if subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", folder / "shim.so", folder / "shim.c", "-ldl"]).returncode:
            unstaged("no C compiler")
        (folder / "clocks").mkdir()

    def address(self):
        return f"{self.host}:{next(self.ports)}"

    def set_clock(self, machine, days):
        """Steps one machine's clock to so many days after the real time. `admin` has the registrar and the commands."""
        file = os.open(self.folder / "clocks" / machine, os.O_RDWR | os.O_CREAT)
        os.write(file, struct.pack("q", int(days * DAY)))
        os.close(file)

    def calendar(self, days):
        """Time passes for everybody."""
        self.now = days
        for clock in (self.folder / "clocks").iterdir():
            self.set_clock(clock.name, days)

    def environment(self, machine):
        if not (self.folder / "clocks" / machine).exists():
            self.set_clock(machine, self.now)
        return {**os.environ, "LD_PRELOAD": str(self.folder / "shim.so"), "CLOCK_OFFSET_FILE": str(self.folder / "clocks" / machine)}

    def run(self, machine, *arguments, timeout=40):
        try:
            done = subprocess.run([os.path.abspath(BINARY), *map(str, arguments)], env=self.environment(machine), cwd=self.folder,
                                  capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return 124, "no end"
        return done.returncode, done.stdout if done.returncode == 0 else done.stdout + done.stderr

    def admin(self, *arguments):
        return self.run("admin", *arguments, "--mesh", self.folder / "admin")

    def must(self, outcome):
        return outcome[1] if outcome[0] == 0 else unstaged(outcome[1])

    def start(self, name):
        arguments = ["node", "--config", self.folder / name / "node.toml"]
        if name == "admin":
            arguments = ["admin", "serve", "--mesh", self.folder / "admin", "--listen", self.registrar]
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen([BINARY, *map(str, arguments)], env=self.environment(name), stdout=log, stderr=log)

    def stop(self, name):
        process = self.running.pop(name)
        process.terminate()
        process.wait()

    def restart(self, name):
        self.stop(name)
        self.start(name)

    def hourly_check(self, name):
        """SIGHUP does at once what a node does by itself every hour."""
        self.running[name].send_signal(signal.SIGHUP)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def certificate(self, name):
        return (self.folder / ("admin/admin" if name == "admin" else name) / "node.pem").read_text()

    def node(self, role, name, settings):
        home = self.folder / name
        self.must(self.admin("admin", "certify", role, name, "--out", home))
        (home / "node.toml").write_text(
            f'data_dir = "{home}/data"\ndirectory = {json.dumps(self.directory)}\nregistrar = "{self.registrar}"\n[net]\n'
            f'authority = "{home}/authority.pem"\ncertificate = "{home}/node.pem"\nkey = "{home}/node.key"\n[role.{role}]\n'
            + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        self.http[name] = "http://" + settings.get("status_listen", settings.get("http_listen"))
        self.start(name)

    def found(self):
        self.directory, self.registrar = [self.address() for _ in range(3)], self.address()
        regional, self.leaf = self.address(), self.address()
        self.must(self.admin("admin", "init", "--registrar", self.registrar, "--directory", ",".join(self.directory)))
        for slot, listen in enumerate(self.directory):
            self.node("directory", f"directory-{slot}", dict(slot=slot, listen=listen, status_listen=self.address()))
        self.node("aggregator", "regional", dict(listen=regional, status_listen=self.address()))
        self.node("aggregator", "leaf", dict(listen=self.leaf, parents=[regional], status_listen=self.address()))
        self.node("gateway", "gateway", dict(http_listen=self.address(), aggregators=[regional]))
        self.start("admin")
        until("the directory is founded", lambda: self.healthy("directory-0"))
        self.token = self.must(self.admin("admin", "add-researcher", "ada")).strip()

    def join(self, lab, invite=(), join=(), node=None):
        node = node or lab
        self.must(self.admin("admin", "invite", lab, "--node", node, "--leaf", self.leaf, *invite))
        listen = [] if "--listen" in join or node in self.http else ["--listen", self.address()]
        said = self.must(self.run(node, "join", f"{node}.invitation", "--dir", self.folder / node, "--no-start", *listen, *join))
        if listen:
            self.http[node] = "http://" + listen[1]
        self.curator.setdefault(node, said.split()[-1])

    def lab(self, name, peptide="PEPTIDEWWK"):
        self.join(name)
        self.start(name)
        until("a deposit is saved", lambda: self.deposit(name, peptide))
        until("the deposit is searched", lambda: name in self.ask(peptide)[1]["covered"] and self.ask(peptide)[0])

    def healthy(self, name):
        return call(self.http[name] + "/healthz", timeout=3)[0] == 200

    def deposit(self, lab, peptide):
        return call(self.http[lab] + f"/v1/deposits?name={peptide}.mgf", self.curator[lab], entry(peptide), timeout=12)[0] in (200, 201)

    def search(self, peptide, count=1):
        body = json.dumps({"spectra": [{"precursor_mz": PRECURSORS[peptide], "charge": 2, **PEAKS}] * count}).encode()
        return call(self.http["gateway"] + "/v1/search", self.token, body, timeout=3)

    def ask(self, peptide="PEPTIDEWWK", count=1):
        status, answer = self.search(peptide, count)
        return ([hit["peptide"] for hit in answer["results"][0]["hits"]], answer["coverage"]) if status == 200 else ([], {"covered": {}, "missing": {}, "status": status})


def within(seconds, test):
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(0.5)
    return found


@contextmanager
def founded():
    with tempfile.TemporaryDirectory() as scratch:
        mesh = Mesh(Path(scratch))
        try:
            mesh.found()
            yield mesh
        except SystemExit as end:
            if end.code == 2:
                for name, process in mesh.running.items():
                    print(name, process.poll(), mesh.log(name)[-300:])
            raise
        finally:
            for process in mesh.running.values():
                process.kill()
                process.wait()
