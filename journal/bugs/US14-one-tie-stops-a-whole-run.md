# US14: One tie stops a whole run in the archive's recipe, and the message blames the wrong file

It is open. A trial of 0.5.0, as a new user would make it, found it.

## How it shows, and why

- **Steps.** Run the command of archives.md, with Comet, on `runs/sml.mgf.gz`, unpacked. The FASTA file has both YICDNQDTISSK and YICENQDSISSK, which Comet ties for one spectrum.
- **Expected.** That spectrum is kept as unidentified, which is what `--skip-invalid` then does, although it reports "1 faulty entries were left out".
- **Got.** None of the 3,119 spectra is deposited: "sml.mgf, line 315380 ...: there are several peptides; a library entry needs exactly one peptide ... Correct the file". That line has no peptide, and neither the table nor the two peptides are named.
  A failed search would have let the run in. formats.md calls a tie a problem, and the recipe does not mention the flag.
- **Breaks.** unidentified.md: "`lab watch --keep-unidentified` deposits each run as soon as it has settled."

## Tests

The probe `one_tie_stops_a_whole_run` is expected to fail. The table of a watched run has one tie between I and L, and none of the 40 spectra is saved. Without the tie all are. A tie with a peptide that the ions refute does no harm, since that peptide is left out first.
