""""Anybody can claim an email address, so that counts only if it is verified."

Google calls an address of another mail provider verified for as long as the account lasts, whoever has the mailbox by now. Only `hd`, or a Gmail address,
says that the account still has it. A former holder's private account logs in before the listed person's account does. It must not get the name.
With `control` the private account's address is marked as not verified."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium

SETTINGS = 'address_needs = "hd"'  # Google's issuer needs no setting, but a provider on loopback cannot bear that.

with consortium() as it:
    it.start_registrar(more=SETTINGS)
    it.list_people("core-facility,facility@institute.example,trusted")
    former = it.log_in(sub="1001", email="facility@institute.example", email_verified=not CONTROL)
    present = it.log_in(sub="1002", email="facility@institute.example", email_verified=True, hd="institute.example")
    print(it.mesh.run("admin", "researchers").stdout.splitlines()[:2])
sys.exit(former is not None or present != "core-facility")
