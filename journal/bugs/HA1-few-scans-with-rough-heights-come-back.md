# HA1: A few withdrawn scans come back among many others if their heights are rounded to two or three digits

It is open. Found by the developer of the spectrum hashes.

It is what the fix of [CO13](CO13-rounded-scans-come-back-among-others.md) left. Such heights spoil the fine hash, and the coarse one needs five spectra and one in 64. The same holds for a few rounded scans of a deposit that 0.5.0 erased, which has no fine hashes. A renamed copy whose peaks were picked anew passes too, if its file has no scan numbers or no times.

A fixed count of coarse matches would ask about replicates: two real runs of 6,000 spectra share two. Hashes of the exact m/z of the strongest peaks might tell those apart, except in libraries with computed m/z.

## Tests

The probe [`few_scans_with_rough_heights_come_back`](../../checks/probes/removals/few_scans_with_rough_heights_come_back.py) is expected to fail.
