"""python/README.md: the look-ups work in Python as in the command. Both guides give `background="human.fasta"`. With a background of 85,000 proteins (41
MB), `lookup_proteins` is rejected with "send fewer spectra in each batch (--batch-size)". The command takes the same files. With `control`, it has
20,000."""
import random
import sys

import spectramesh
from checks.harness.scene import staged
from checks.harness.verdict import need

protein = "".join(random.Random(1).choices("ACDEFGHIKLMNPQRSTVWY", k=400))
with staged("--labs", 1) as mesh:
    (virus := mesh.folder / "virus.fasta").write_text(">V1\nMKLVNELTEFAK\n")
    (host := mesh.folder / "human.fasta").write_text(
        "".join(
            f">tr|A{n}|X_HUMAN Uncharacterized protein OS=Homo sapiens OX=9606 GN=ABC PE=1 SV=1\n{protein}\n"
            for n in range(20_000 if "control" in sys.argv else 85_000)
        )
    )
    need("the command takes them", mesh.run("lookup", "--fasta", virus, "--background", host).returncode == 0)
    try:
        spectramesh.Client.from_mesh(mesh.folder).lookup_proteins(virus, background=host)
    except spectramesh.MeshError as error:
        print(error)
        sys.exit(1)
