# R11, R13, R16: A modification gets a wrong name or site

Found by an independent tester of files. They are open.

| Id | How it shows | Cause, by reading `formats/src` |
|---|---|---|
| R11 | `M[+58.005480]`, an acetyl and an oxidation, is saved as `[Carboxymethyl]-M` from a table, even our own `results.ssl`. In a table of fragments, `C[+99.032029]` also stays a bare mass | `peptide/engines.rs` and `transitions.rs` do not take sums apart |
| R11 | In a dlib, two propionyls, `K[+112.052430]`, become `K[Delta:H(8)C(6)O(2)]`. Two mTRAQ labels stay a bare mass | `peptide/site_list.rs` knows sums of only five labels |
| R13 | `K(SILAC)` becomes a methionine's label of 4.022 Da. A light library is refused for it. On a heavy lysine the error passes for four isotope steps, and is saved in silence | `peptide/unimod.rs` takes that synonym for any residue |
| R16 | `_S[Acetyl (Protein N-term)]…_` is saved as `S[Acetyl]`. No public file is known to have this spelling | `peptide/modification.rs` throws the site away |

## Leads

R11 and R13 change what a peptide's text means, so [their fixes need a new level](../readers-between-levels.md). These were seen with made-up files, and have no case:

- Proteome Discoverer's `N-Term(Prot)(Met-loss); N-Term(TMT6plex)` is saved as `[Met-loss][TMT6plex]-M…`, in silence. Its `X7(L)`, and PEAKS's `(ins)` and `(del G)`, stay unknown, with a warning.
- In a dlib or PEAKS's table, iTRAQ on a first Y and a dimethyl on a first R stay on the side chain.
- In a table of fragments, one row with another `iRT` makes a second entry, and two collision energies of one precursor become one entry.

## Tests

R11 has three cases, R13 two, and R16 one. [`run_cases.py`](../../checks/probes/readers/run_cases.py) runs the cases, and `testdata/file-cases/open.txt` lists them as expected to fail.
