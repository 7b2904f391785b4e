# L13: A file that was uploaded as a form was saved anew at every repeat

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

Each `curl -F file=@run.mgf` got a new deposit, also after the withdrawal of the earlier ones.

## Cause

The lab took the whole form for the file. The MGF reader passed over the boundary, which is random, but the digest covered it.

## Fix

A `multipart` body gets 415, with the way to send the file itself.

## Tests

The probe `form_upload_doubles_and_revives_a_file` fails without the fix.

## Cost

A script that sent forms must send the bare file. Its earlier deposits have the digests of their forms.
