"""For scenes in which a lab goes back together with the directory, and must then go on."""

import threading
import time

from checks.harness.scene import Scene


def keep_accepting_losses(mesh: Scene) -> None:
    """The first lab's curator accepts each loss as soon as it is known, until the scene's folder is gone."""
    def accept() -> None:
        while mesh.folder.exists():
            mesh.at_lab(0, "/v1/losses", method="DELETE")
            time.sleep(0.3)
    threading.Thread(target=accept, daemon=True).start()
