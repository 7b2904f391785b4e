# J3, J7, J11, J14, R25: An SDRF gave a wrong context

An independent tester of the readers' fixes found all but R25, which the developer of [R3's fix](R3-sdrf-publishes-a-town.md) recorded. J3 came from the fix of R22, and J7 from that of R3. Those two were never released. 0.3.0 has the others.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| J3 | `run0.mzML` got the disease of `run0.D.mzML` | Endings were stripped one after another, so the two runs merged | One format's ending goes. A file with more, such as `run.raw.mgf`, must begin with a listed file's whole name |
| J7 | One sample's unclear place was dropped in silence | A doubt counted only if no row had a value | Any doubt leaves the run without a country, with a warning |
| J11 | `CA: San Diego, USA` gave Canada, and `Congo: Kinshasa` the other Congo | What stood before a colon passed unchecked | It is checked like any other part, and so is the rest |
| R25 | `Lebanon, NH` gave Lebanon, and `China (ROC)` China | Parts that name no country were passed over | A code after the country, or a state of the USA beside it, makes the place unclear |
| J14 | `NT=TMTpro16plex;AC=UNIMOD:2016` gave TMT10plex | Only the name was looked up | An unknown name yields to the accession |

## Tests

`no_part_of_a_place_may_speak_against_its_country` in `place.rs`, and the last three tests of `sdrf.rs`. R25 has the case `sdrf-town-named-like-a-country`.
The probes are `sdrf_gives_a_run_anothers_disease.py`, `sdrf_drops_one_samples_country_in_silence.py`, `sdrf_still_gives_a_wrong_country.py` and `sdrf_ignores_a_tags_accession.py`.
Two earlier tests had asked for the faults: one for no warning about a sample's coordinates, and one for `KE: Kisumu`.

## Cost

`KE: Kisumu` and `Georgia: Tbilisi` now give a warning and no country, since nothing tells them from `CA: San Diego` and `Georgia: Atlanta`.
`Kenya, Kisumu` is still taken. So a district that has a country's name and is followed only by its town, as in `Jamaica, Queens`, still passes for that country. Only a gazetteer could tell the two apart.
