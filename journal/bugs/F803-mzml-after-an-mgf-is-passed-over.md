# F803: an mzML that was joined to an MGF was passed over in silence

## How it showed

After `cat a.mgf b.mzML`, the command, Python and the page all searched the MGF's 45 spectra, and said nothing of the mzML's 118. The other order was refused.

## Cause

Prose between an MGF's entries is allowed, and the XML passed for prose.

## Fix

A line that ends an XML spectrum shows that an entry was lost, as a stray peak does. An XML file without line breaks is still passed over.

## Tests

`joined-with-mzml.mgf` in `testdata/odd-files`, to which all three readers are held.
