"""SAVE-3, REMOVE-3: "It is always safe to send a file again", and a withdrawn file gets 409 for ever.

A file is uploaded as a form, as `curl -F file=@run.mgf` and Python's `requests.post(files=...)` do. The lab saves it with a receipt and no warning, but knows
it by the form's random boundary too. So each repeat is a new deposit, also after a withdrawal. It passes if a form is refused or unwrapped.
With `control`, the body is the bare file."""
import json
import sys
import uuid

from checks.harness.client import bearer, opened
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need

with staged("--labs", 1) as mesh:
    lab = mesh.layout["labs"][0]

    def upload():
        body, kind, boundary = library(range(5)), "application/octet-stream", uuid.uuid4().hex
        if "control" not in sys.argv:
            body = f'--{boundary}\r\nContent-Disposition: form-data; name="file"; filename="run.mgf"\r\n\r\n{body}\r\n--{boundary}--\r\n'
            kind = f"multipart/form-data; boundary={boundary}"
        with opened(lab["deposit_url"] + "/v1/deposits?name=run.mgf", "POST", body.encode(), {**bearer(lab["token"]), "Content-Type": kind}, 30) as reply:
            need("the lab answers", reply and reply.status < 500)
            print(reply.status, answer := json.load(reply))
            return answer.get("deposit")

    numbers = {upload(), upload()} - {None}
    need("they are withdrawn", not numbers or mesh.run("withdraw", *numbers, "--yes", "--lab", "lab-0000").returncode == 0)
    is_revived = upload() is not None
print(f"deposits of one file: {sorted(numbers)}, {is_revived=}")
sys.exit(len(numbers) > 1 or is_revived)
