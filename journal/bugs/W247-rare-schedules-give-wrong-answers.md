# W247: A few schedules with restores still double or revive a run

They came among about 100,000 schedules of the lab's simulation, and are open. Each has several restores. The causes are guesses from a short look at the traces.

| Test and seed | What happens | What we guess |
|---|---|---|
| `no_run_loses_its_last_reading_in_silence`, 5019053 | A withdrawn run is searched | A first reading from other files had lost its number, and was adopted after the withdrawal. A node adopts such a file without comparing its scans |
| The same, 4085115 | A file of a withdrawn run stays on a disk | Not traced |

Two more are fixed, as [W330](W330-tail-has-half-a-chain.md) and [W331](W331-full-disk-renumbers-a-counted-deposit.md). The seeds give other schedules after a change to the machine.
