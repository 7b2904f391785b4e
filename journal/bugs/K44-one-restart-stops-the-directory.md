# K44: One restart stops a directory that has a replica down

It was found by an independent tester of the known issues. It is open.

## How it shows

One replica of three is down, and a follower restarts cleanly on its own disk. There is no receipt until the third returns, and a lab that restarts is not covered. Nothing is lost. Five replicas bear this.

## Suspected cause

A replica that starts does not trust its disk, and needs a majority of the others to seat it.

## Leads

After a crash there can be no cure with three, since the survivor cannot rule out that the other two committed something and that one disk went back. Before a clean stop, the replica could help to commit an entry that lets the leader seat its successor.

## Tests

`checks/probes/directory/one_restart_stops_the_directory.py` is expected to fail, and its control to pass.
