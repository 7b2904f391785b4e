# R11, R13, R16: A modification gets a wrong name or site

Found by an independent tester of files.

| Id | How it shows | Cause, in `formats/src` |
|---|---|---|
| R11 | `M[+58.005480]`, an acetyl and an oxidation, is saved as `[Carboxymethyl]-M` from a table, even our own `results.ssl`. In a table of fragments, `C[+99.032029]` also stays a bare mass | `peptide/engines.rs` and `transitions.rs` do not take sums apart |
| R11 | In a dlib, two propionyls, `K[+112.052430]`, become `K[Delta:H(8)C(6)O(2)]`. Two mTRAQ labels stay a bare mass | `peptide/site_list.rs` knows sums of only five labels |
| R13 | `K(SILAC)` becomes a methionine's label of 4.022 Da. A light library is refused for it. On a heavy lysine the error passes for four isotope steps, and is saved in silence | `peptide/unimod.rs` takes that synonym for any residue |
| R16 | `_S[Acetyl (Protein N-term)]…_` is saved as `S[Acetyl]`. No public file is known to have this spelling | `peptide/modification.rs` throws the site away |

## Fix

- **R11.** Every reader takes a usual sum apart, by the one list in `peptide/sums.rs`. That list gains propionyl, mTRAQ, the heavy dimethyls and TMT2plex. A sequence is left alone if the file lists the sites beside it.
- **R13.** `SILAC` and `SILAC label` stay unknown, with the usual warning. The name is a method's, and does not say which label or channel is meant.
- **R16.** A name that states a terminus moves there from the outer residue, at either end.

We had thought that this needs a level, since all nodes must agree on what a peptide's text means. It does not, because a name under which any release saved a peptide still parses as itself. So a look-up finds `C[+99.032029]…` in an old deposit.
`Readers::Of030` keeps the old rules, so a lost library is still restored. Our first version would have restored a deposit of 0.2.0, which has no digest, with other peptides. The pinned readings caught that, and a peptide now says if it is read anew.

## Tests

`a_terminus_gets_its_own_modification_in_every_format` and `silac_names_no_particular_label` in `formats/tests/formats/misreadings.rs`, and six cases of [`run_cases.py`](../../checks/probes/readers/run_cases.py).

## Cost

A rare modification that has the very mass of a usual sum, such as an ethyl phosphate on a first serine, must be written by its name.

## Leads

These were seen with made-up files, and have no case:

- Proteome Discoverer's `N-Term(Prot)(Met-loss); N-Term(TMT6plex)` is saved as `[Met-loss][TMT6plex]-M…`. Its `X7(L)`, and PEAKS's `(ins)` and `(del G)`, stay unknown, with a warning.
- In a dlib or PEAKS's table, iTRAQ on a first Y and a dimethyl on a first R stay on the side chain.
- In a table of fragments, one row with another `iRT` makes a second entry, and two collision energies of one precursor become one entry.
