"""deploy/README.md has the administrator's folder backed up when the mesh is founded, and operating.md says that renewal costs no downtime. If
that backup is ever used, the registrar renews every node that was certified later without its host names, and says nothing. So months
afterwards a lab's or a gateway's HTTPS stops being accepted, although the certificate that it showed to the registrar had the names."""
import shutil, socket, ssl, sys, time

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.verdict import until, within

RESTORES = "control" not in sys.argv  # With the argument `control`, this passes.
with founded(CalendarMesh) as mesh:
    def curator_connects():
        context = ssl.create_default_context(cafile=mesh.folder / "hill/authority.pem")
        context.verify_flags = 0x200000  # X509_V_FLAG_NO_CHECK_TIME: this script's own clock stays where it is.
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 3), server_hostname="lab.example"):
                return "yes"
        except OSError as error:
            return repr(error)

    copy_folder(mesh.folder / "admin", mesh.folder / "backup")
    port = next(mesh.ports)
    mesh.join("hill", ["--host", "lab.example"], ["--listen", f"0.0.0.0:{port}"])
    mesh.start("hill")
    until("a curator connects", lambda: curator_connects() == "yes")
    mesh.stop("admin")
    if RESTORES:
        shutil.rmtree(mesh.folder / "admin")
        copy_folder(mesh.folder / "backup", mesh.folder / "admin")
    mesh.calendar(280)
    mesh.start("admin")
    time.sleep(2)
    before = mesh.certificate("hill")
    mesh.hourly_check("hill")
    print("renewed:", is_renewed := within(10, lambda: mesh.certificate("hill") != before, pause=0.5))
    time.sleep(11)  # The listener reads its files again after 10 s.
    print("a curator connects:", outcome := curator_connects())
sys.exit(outcome != "yes" or not is_renewed)  # A node that is not renewed is shut out 85 days later.
