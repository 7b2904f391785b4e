"""A library that today's rules read otherwise than those of commit 8bd944f."""
import base64
from pathlib import Path

FILE = (b"Name: AGSPEK/2\nComment: Mods=1/3,S,Phospho Parent=334.636\nNum peaks: 1\n200.1 10\n\n"
        b"Name: VDGSSPEK/2\nComment: Mods=1/4,S,Phospho Parent=449.681\nNum peaks: 4\n200.1 10\n300.2 20\n400.3 30\n520.4 40\n\n")
# What a lab of commit 8bd944f saved for it.
DIGEST = "d2147a33f0d192a88f20780c8529be475a81420f9f2f54bf159b78db20002418"
SAVED = base64.b64decode("""
SBQAAABTcGVjdHJhTWVzaCBkZXBvc2l0ARsMSO5CRwAAAAIAAAAiAAAAKLUv/SAgzQAAmEFHU1tQaG9zcGhvXVBFS1ZER1MBAOmY
YfsPZsKy0VhEHwi6xsRMIrkdi+hXpj99YwGCJmqtvS3hgU0fAAAAB29sZC5tc3ACFDowAAABAAAAAAABABAAAABbQdRXAXbnv7Y=""")


def order_adoption(data_dir):
    """As a generator does for its files, so that the node asks for a number as soon as it starts."""
    Path(data_dir, "generated").write_text(DIGEST + "\n")
