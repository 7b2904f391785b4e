# US14: One tie stops a whole run in the archive's recipe, and the message blames the wrong file

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Run the command of archives.md, with Comet, on `runs/sml.mgf.gz`, unpacked. The FASTA file has both YICDNQDTISSK and YICENQDSISSK, which Comet ties for one spectrum.
- **Expected.** That spectrum is kept as unidentified, which is what `--skip-invalid` then does, although it reports "1 faulty entries were left out".
- **Got.** None of the 3,119 spectra is deposited: "sml.mgf, line 315380 ...: there are several peptides; a library entry needs exactly one peptide ... Correct the file". That line has no peptide, and neither the table nor the two peptides are named.
  A failed search would have let the run in. formats.md calls a tie a problem, and the recipe does not mention the flag.
- **Breaks.** unidentified.md: "`lab watch --keep-unidentified` deposits each run as soon as it has settled."

## Tests

There is none yet: it was seen by hand, and no probe is written yet.
