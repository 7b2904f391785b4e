# J13, J15: A curator's token, and XML without a line break, still passed

An independent tester of the readers' fixes found them. They are what the fixes of O10 and [K24](K24-xml-on-one-line-is-passed-over.md) missed, and 0.3.0 has both.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| J13 | `admin add-researcher` took a curator's token for a name, and `admin researchers` showed it | Only the tokens that the folder had given were refused | A command that gives names refuses an argument that is over 32 hexadecimal digits, unless a researcher has that name already |
| J15 | An mzML that was joined to a library without a last line break passed for the last peak's annotation | XML was looked for only between entries | MSP, mzSpecLib and tables of fragments also look at a peak's line, if it ends in `>` |

The first fix of J13 looked for exactly 64 digits. The probe showed that the tokens of `up` have 40.

## Tests

`a_token_of_anybody_is_no_name` and `xml_does_not_pass_for_the_last_peaks_annotation`. The probes are `curators_token_becomes_a_name.py` and `xml_joined_without_a_line_break_is_passed_over.py`.

## Cost

A new name on the command line cannot be a hash of over 32 digits.
