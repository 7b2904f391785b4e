"""identifying.md: `q_value` is "The estimated share of wrong matches among those that are at least as good", and "A q-value of 0.01 takes at least 100
matches".

A real run with 70 confident matches is given twice, as `run.mgf` and `run.mgf.gz`, which `run*` finds. The copy adds no evidence. So the command must
refuse it, warn of it, or identify nothing. Two different runs with over 100 matches between them must still be identified. `control`: the copy is
left out.
"""

import gzip
import json

from checks.harness.machine import real_data
from checks.probes.kits.science_kit import CONTROL, blocks, conclude, federation, identify, written

spectra = blocks(real_data() / "federation/queries.mgf.gz")
with federation() as (mesh, out):
    run, other = (
        written(out / f"{name}.mgf", (text for title, text in spectra.items() if title.startswith(name))) for name in ("hek293_velos_4", "hek293_velos_5")
    )
    (copy := out / "hek293_velos_4.mgf.gz").write_bytes(gzip.compress(run.read_bytes()))
    is_refused = mesh.run("identify", run, *[copy] * (not CONTROL), "-o", out / "twice").returncode != 0
    twice = {} if is_refused else json.loads((out / "twice/summary.json").read_text())
    both = identify(mesh, out / "both", run, other)
is_noticed = is_refused or any(copy.name in warning for warning in twice["warnings"])
conclude(
    not is_noticed and twice["identified_spectra"] and f"{twice['identified_spectra']} spectra are identified, with the warnings {twice['warnings']}",
    both["identified_spectra"] < 100 and "two different runs are not identified",
)
