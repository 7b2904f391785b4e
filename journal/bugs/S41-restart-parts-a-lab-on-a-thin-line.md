# S41: One restart parted a lab's nodes for good, if the line between them was thin

An independent tester of the core found it. Release 0.3.0 has it.

## How it shows

Two nodes with 1,000 long contexts had 1 Mbit/s between them. After one restarted, both refused every deposit, and the line stayed full.

## Cause

A node gave a question up 3 s after it had queued it, and the peer said nothing while that arrived. The same question was then sent for ever. It is [the mistake of G4](G4-long-reply-of-the-directory-never-arrives.md), between peers.

## Fix

A node says `Working` while a long question arrives, which 0.3.0 understands too. A frame that keeps coming is no longer given up after 30 s. That costs a few bytes. An answering node of 0.3.0 still says nothing.

## Tests

The probe `restart_parts_a_lab_on_a_thin_line`.
