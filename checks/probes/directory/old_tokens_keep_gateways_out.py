"""A gateway that restarts must answer again.

5,000 researchers have tokens of 30 days, which the administrator has renewed 34 times, as operating.md says. A gateway restarts. With `control` they were
renewed 10 times."""
import sys

from checks.harness.nodes import health
from checks.harness.scene import log_of, staged, start, stop
from checks.harness.spectra import noise
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    gateway, sheet = mesh.nodes("gateway")[0], mesh.folder / "people.csv"
    sheet.write_text("name\n" + "".join(f"p{nth}\n" for nth in range(5000)))
    for month in range(11 if "control" in sys.argv else 35):
        done = mesh.run("admin", "add-researchers", sheet, "--tokens", mesh.folder / f"{month}.csv", "--expires", 30, *["--replace"] * (month > 0))
        need(done.stderr, done.returncode == 0)
    until("the gateway answers before its restart", lambda: mesh.search(noise(1))[0] == 200)
    stop(mesh, gateway)
    start(mesh, gateway)
    is_back = within(45, lambda: mesh.search(noise(1))[0] == 200)
    print("the gateway answers again" if is_back else f"after 45 s it still refuses: {health(gateway)}\n{log_of(mesh, gateway).splitlines()[-1]}")
sys.exit(not is_back)
