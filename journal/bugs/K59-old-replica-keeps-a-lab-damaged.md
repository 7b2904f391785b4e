# K59: Nothing ended a loss once the replicas had gone back to 0.3.0

An independent tester of the fixes for restores found it. It came from the fix of [K3](K3-forgetful-lab-is-covered.md), and was never in a release.

## How it showed

A lab was `damaged`, and the replicas went back to 0.3.0. The lost file was sent again, but new gateways still left the lab out. Both commands that accept a loss failed.

## Cause

Gateways keep a loss until a record closes it. An old replica would store the administrator's record, but `admin accept-loss` first asked for the lab's losses, and could not read the reply.

## Fix

After such a reply, the command reads the losses from the directory's changes (`directory/client/losses.rs`). `lab settle --accept-loss` names that command.
The lab's `/healthz` no longer keeps a complaint that an old replica can neither confirm nor end.

## What it cost

Under such replicas, even a loss that was mended needs the administrator, and only the answers show it. The command reads the whole directory up to three times, and leaves one idle record for the lab.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
