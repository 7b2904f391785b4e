# W234: A q-value with a decimal comma passed the cut

An MGF had `QVALUE=0,5`, or an MSP had `QValue=0,5` in its comment. The entry was taken with no warning, while one with `0.5` was left out.
The same held for `50%`, `inf` and a quoted `"0.5"`, in mzSpecLib, blib and elib too, and a later field with `NA` erased an earlier value.
In pepXML and mzIdentML such a match was dropped in silence, or judged by another score. We know no tool that writes these.

## Cause

`fields::q_value` in `formats` took all that it could not parse for a missing q-value, since tools write words there.

## Fix

A text with a digit is meant as a q-value. If it is no number, its entry is faulty, and a pepXML or mzIdentML is refused. That holds only where there is a cut, so queries, `--prefiltered` and the readers of 0.4.0 take the file as before.
We did not read the comma as a point, since every other number of these formats must have a point.

## Tests

`an_entry_above_the_cut_is_left_out_in_every_format_that_has_q_values`, `a_q_value_that_is_no_number_makes_its_entry_faulty`, `a_q_value_in_xml_that_is_no_number_is_refused_if_there_is_a_cut`, and the probe `q_value_with_a_comma_passes_the_cut`.
