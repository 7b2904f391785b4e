# C1: one peptide of 1 KB stopped a gateway

Found by the testers of 8bd944f.

## How it showed

Four requests a second to `/web/peptide.json`, with no token, left a gateway unable to answer searches. With a token, look-ups did
the same, by the same peptide or by one with 46 misspelt modifications. The probes are `checks/probes/floods/stranger_stops_a_gateway_with_one_peptide.py`
and `checks/probes/floods/misspelt_lookups_stop_a_gateway.py`.

## Cause

A rule such as `<[tag]@A,A,A>` was copied to as many as 4,096 sites. Each copy could hold hundreds of spellings, and each spelling
that was a mass scanned all of Unimod up to six times. Spelling advice computed an edit distance to hundreds of names for every unknown
modification. All this ran on the serving threads, outside the researcher's share of them.

## Fix

- Rules may stand for no more text than a peptide may have written out, and a peptide may have no more tags than fit in its canonical
  form. A list of sites from an XML file or a library is bounded too. These limits are in the parser, so they hold for deposits and hits.
- A mass is found by binary search.
- Advice skips names whose letters differ too much, and is given for three modifications. Each of the others still gets its warning.
- `/web/peptide.json` needs a token. It and look-ups parse in the researcher's turn, and its reply counts against their memory.
- A fuzz target fails on a slow input, and peptides have a target of their own.

A stored peptide is canonical, so it has no rule and meets none of the new limits.

## Tests

- `a_rule_may_not_stand_for_more_text_than_could_be_written_out` and `every_unknown_modification_is_doubted_and_a_few_get_a_suggestion` in `formats`.
- `only_a_researcher_has_a_peptide_taken_apart` in `crates/cli/tests/federation/lookup.rs`.
- The inputs in `fuzz/regressions/peptides/`.

## Cost

The web page sends its token with one more request. A fourth misspelt modification gets no suggestion.

## Review

Both probes pass, but the fix was incomplete. `/v1/identify` reads the labels of 2,000 hits after its cut-off, on a serving thread, and has about 0.1 s for that.
With labels of 1 KB that a lab can send, reading them took from 0.25 to 0.9 s in a development build on a busy machine. So one lab could have had everybody's
identifications refused.

No ions are now counted for a label of over 256 residues or 32 modifications, and the parser gives up before it looks up any of too many
modifications. Such a hit is still listed, and has no evidence, like one that cannot be read. The command line follows the same rule.
The test is `no_ions_are_counted_for_a_label_that_would_take_long_to_weigh` in `identify`.
