"""watching.md: with the files in deploy/monitoring, a healthy mesh fires no alert, and a failed lab fires one that names it and clears.

A real Prometheus scrapes a running mesh. Its rules are the shipped ones, with five seconds for each minute. Every step waits for
its outcome, so a busy machine only makes it take longer."""
import json
import math
import re
import shutil
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager
from urllib.parse import urlencode

from checks.harness.client import call
from checks.harness.machine import BINARY, ROOT
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import judge, until

SHIPPED = ROOT / "deploy/monitoring"


def soon(what, look, is_wanted=bool):
    end = time.monotonic() + 120
    while not is_wanted(seen := look()):
        assert time.monotonic() < end, f"waited in vain until {what}; last saw {seen}"
        time.sleep(0.3)
    return seen


@contextmanager
def running(*command, **options):
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def searching(mesh):
    def search():
        while not done.wait(0.1):
            mesh.search(noise(2), precursor_da=500, deadline_ms=10_000)

    done, thread = threading.Event(), threading.Thread(target=search)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@contextmanager
def watched(mesh):
    """Gives a function that asks Prometheus's API."""
    with ExitStack() as stack:
        exporter = stack.enter_context(running(BINARY, "admin", "metrics", "--listen", "127.0.0.1:0", "--mesh", mesh.folder, stdout=subprocess.PIPE))
        target = re.search(r"http://(\S+)/metrics", exporter.stdout.readline())[1]
        for token in (None, "", mesh.token(0), mesh.layout["labs"][0]["token"]):
            assert call(f"http://{target}/metrics", token)[0] == 401, "the labs' names need the page's own token"

        home = mesh.folder / "prometheus"
        home.mkdir()
        shutil.copy(mesh.folder / "metrics.token", home)
        shutil.copy(mesh.folder / "admin/authority.pem", home)
        (home / "alerts.yml").write_text(re.sub(r"\b(\d+)m\b", lambda found: f"{int(found[1]) * 5}s", (SHIPPED / "alerts.yml").read_text()))
        # Gateways on loopback serve no HTTPS.
        config = (SHIPPED / "prometheus.yml").read_text().replace("127.0.0.1:7600", target).replace("scheme: https", "scheme: http")
        config = re.sub(r'\["m0\.example.*', json.dumps([url.removeprefix("http://") for url in mesh.layout["gateways"]]), config)
        (home / "prometheus.yml").write_text(re.sub(r": (30|25)s", ": 4s", config.replace("evaluation_interval: 30s", "evaluation_interval: 1s")))
        with socket.create_server(("127.0.0.2", 0)) as free:
            address = f"127.0.0.2:{free.getsockname()[1]}"
        stack.enter_context(running("prometheus", f"--config.file={home}/prometheus.yml", f"--storage.tsdb.path={home}/data",
                                    f"--web.listen-address={address}", "--log.level=error"))
        until("Prometheus is ready", lambda: call(f"http://{address}/-/ready")[0] == 200, 120)

        def ask(path, **parameters):
            status, reply = call(f"http://{address}/api/v1/{path}?{urlencode(parameters)}")
            assert status == 200 and not reply.get("warnings"), (parameters, reply)
            return reply["data"]

        yield ask


def each_rule_fires_after_its_real_delay():
    for command in (["check", "config", "--syntax-only", "prometheus.yml"], ["check", "rules", "alerts.yml"], ["test", "rules", "alerts.test.yml"]):
        subprocess.run(["promtool", *command], cwd=SHIPPED, check=True)
    tested = set(re.findall(r'alertname="(\w+)"', (SHIPPED / "alerts.test.yml").read_text()))
    assert tested == set(re.findall(r"alert: (\w+)", (SHIPPED / "alerts.yml").read_text()))


def a_failed_lab_fires_an_alert_and_fills_every_panel():
    with staged("--labs", 3, "--spectra-per-lab", 200) as mesh, watched(mesh) as ask, searching(mesh):
        began, alerts = time.time(), lambda: ask("alerts")["alerts"]
        query = lambda text: ask("query", query=text)["result"]
        soon("every target has been read four times", lambda: query("count(sum_over_time(up[5m]) >= 4) == 3"))
        soon("every lab is searched", lambda: query("sum(spectramesh_mesh_lab_searched) == 3"))
        soon("no alert is even pending", alerts, lambda seen: not seen)
        assert not query('max_over_time(ALERTS{alertstate="firing"}[1h])'), "a healthy mesh fired an alert"

        mesh.kill(lab := mesh.nodes("lab")[1])
        [alert] = soon("an alert fires", lambda: [alert for alert in alerts() if alert["state"] == "firing"])
        assert (alert["labels"]["alertname"], alert["labels"]["lab"]) == ("LabMissing", "lab-0001"), alert
        assert alert["annotations"]["summary"] == "lab-0001 is missing from searches (crashed).", alert
        assert "`spectramesh status --lab lab-0001`" in alert["annotations"]["action"], alert
        mesh.restart(lab)
        soon("the lab is searched again", lambda: query("sum(spectramesh_mesh_lab_searched) == 3"))
        soon("the alert clears", alerts, lambda seen: not seen)
        assert len(query('max_over_time(ALERTS{alertstate="firing"}[1h])')) == 1, "another alert fired too"

        for rule in (rule for group in ask("rules")["groups"] for rule in group["rules"]):
            assert rule["health"] == "ok" and rule["annotations"]["action"], rule
            for metric in re.findall(r"spectramesh_\w+", rule["query"]):
                assert query(f"count_over_time({metric}[1h])"), f"{rule['name']} rests on {metric}, which nobody exports"
        for panel in json.loads((SHIPPED / "dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                series = ask("query_range", query=target["expr"].replace("$__rate_interval", "16s"), start=began, end=time.time(), step=1)["result"]
                assert any(math.isfinite(float(value)) for one in series for _, value in one["values"]), f"{panel['title']} stays empty"


until("Prometheus is installed", lambda: shutil.which("prometheus") and shutil.which("promtool"), 0)
judge(each_rule_fires_after_its_real_delay, a_failed_lab_fires_an_alert_and_fills_every_panel)
