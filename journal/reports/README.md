# Raw reports of earlier runs

These are of [runs that later ones replaced](../earlier-large-runs.md). They have the form of [the current reports](../../docs/evaluation/reports).

| File | Run | Machines |
|---|---|---|
| `second-8-machines.json` | The rehearsal of the second full-size run, with 62 labs. The first two steps began before all were filled | 8 of 8 cores |
| `third-full-size-unfilled.json` | The first steps of the third full-size run, before all labs were filled | 256 of 8 cores |
| `second-full-size.json` | The second full-size run | 256 of 8 cores |
| `full-size.json` | The first full-size run | 256 of 8 cores |
| `16-machines.json` | 128 labs of 4 million spectra: three runs each at mean batches of 100 and 200 | 16 of 8 cores |
| `full-width.json` | 2,000 labs of 50,000 spectra | 128 of 2 cores |
| `8-machines.json` | 62 labs of full size, with the first version of the compact kernel | 8 of 8 cores |
| `second-network-real-before.json` | 512 labs of 100,000 spectra on really delayed packets, before nodes restarted BBR | 128 of 2 cores |
| `real-network.json` | The first such run, which failed | 128 others of 2 cores |
| `real-network-simulated.json` | The same mesh on the simulator | The same |
| `real-network-bbr-restarted.json` | The same on the real network, as an experiment with BBR kept in start-up | The same |
| `real-network-64.json` | The real network. In its first step, some machines' Mbit/s are too low | 64 of 2 cores |
| `real-network-64-cubic.json` | The same, as an experiment with CUBIC | The same |
