# Two histories of one lab

A restore of the directory together with a lab's disks makes a *fork*. A ledger does not say which history it belongs to, and that is the ground of most failures after restores.
The plan `forks` of the lab's simulation has little else: one run, three to eight short spells of work, and a change of disks after each.
