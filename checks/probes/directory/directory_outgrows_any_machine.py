"""The mesh is meant for 2,000 labs that deposit new runs all day, and directory.md lets each record a million deposits. But every record stays in each replica's
memory, twice over during a snapshot, and in a snapshot that is rewritten whole. This measures the cost of a record, and asks that a year at the target's one deposit a
minute fit in 128 GB, and in a snapshot that a replica will accept (8 GiB, `MAX_SNAPSHOT`: beyond that, none that has missed 75 s can ever come back).
A replica on an empty disk must then be filled within the same memory, and have the oldest record. Mapped files are not counted, but a cache is, so keep it small.
What a replica holds for a while varies by 12 MB in the snapshot with the pace of its disk, so the growth is measured over two million records, and over the last million."""
import shutil, sys, time
from pathlib import Path

from checks.harness.nodes import leader_of
from checks.harness.scene import crash, staged
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged
from checks.probes.kits.long_service import AsLab, megabytes, one_more, page, record

LABS, STEP, STEPS, PER_DAY = 32, 500_000, 5, 2000 * 24 * 60
SINGLY = 26_000 // LABS  # so that a snapshot is taken, and the log forgets the records before
own_megabytes = lambda node, field: megabytes(node, field) - megabytes(node, "RssFile") - megabytes(node, "RssShmem")

with staged("--labs", LABS + 1) as mesh:
    leader, old_labs = leader_of(mesh.nodes("directory"), timeout=5), mesh.nodes("lab")[1:]
    for node in old_labs:
        crash(mesh, node)
    callers, snapshot, figures = [AsLab(node, leader) for node in old_labs], Path(leader["data_dir"]) / "snapshot", []
    for step, each in enumerate([STEP // LABS] * STEPS):
        record(callers, step * each + 1, (step + 1) * each - SINGLY)
        for _ in range(SINGLY):
            one_more(callers, name=60)
        time.sleep(2)
        figures.append((own_megabytes(leader, "VmRSS"), own_megabytes(leader, "VmHWM"), snapshot.stat().st_size / 1e6 if snapshot.exists() else 0))
        print(f"{(step + 1) * STEP:,} records: %.0f MB resident, %.0f MB at the peak, a snapshot of %.0f MB" % figures[-1], flush=True)
    if mesh.deposit(0, entry("PEPTIDEWWK")) != 201:
        unstaged("the directory has stopped working")
    resident, peak, saved = (max((last - first) / (STEPS - 1), (last - middle) / 2, 1e-3) * 1e6 / STEP
                             for first, middle, last in zip(figures[0], figures[-3], figures[-1]))
    print(f"a record takes {resident:.0f} bytes, {peak:.0f} at the peak, and {saved:.0f} in the snapshot")
    days = [limit / (cost * PER_DAY) for limit, cost in ((16e9, peak), (128e9, peak), (8 << 30, saved))]
    print("at the target load, 16 GB are full on day %.0f and 128 GB on day %.0f; the snapshot passes 8 GiB on day %.0f" % tuple(days))

    heir = next(node for node in mesh.nodes("directory") if node is not leader)
    crash(mesh, heir)
    shutil.rmtree(heir["data_dir"])
    mesh.restart(heir)
    end = time.monotonic() + 90
    while not (is_well := page(heir, "/healthz")) and time.monotonic() < end:
        time.sleep(0.3)
    is_whole = bool(is_well) and callers[0].first_digest in AsLab(old_labs[0], heir).first_page()
    cost = own_megabytes(heir, "VmHWM") * 1e6 / (3 * STEP) if is_whole else 0
    print(f"a replica on an empty disk has the oldest record: {is_whole}; it took {cost:.0f} bytes of memory for each")
sys.exit(min(days[1:]) < 365 or not is_whole or cost * PER_DAY * 365 > 128e9)
