# X38: Runs whose SDRF file listed TMT2plex, iodoTMT6plex or TMT10plex got the label TMT6plex

An independent tester of clients and files found it.

## How it showed

The guide says that the listed tag decides between sets that share channels. These three did not, and there was no warning (CTX-6).

## Cause

The first two tags were not known. TMT10plex was read as TMT6plex, which is Unimod's name for both, so only the channels counted.

## Fix

These tags and cysTMT6plex are known. Of TMT6plex, TMT10plex and TMT11plex, the larger counts, be it the listed one or the one that the channels need. Channels that the listed tag lacks leave the run without a label, with a warning.

## Tests

`a_tag_that_names_its_set_is_not_taken_for_tmt6plex`, and the probe `other_tags_are_called_tmt6plex`.

## Cost

None. Earlier deposits keep their labels until `lab context --sdrf` is run. A tag that is still unknown leaves the choice to the channels.
