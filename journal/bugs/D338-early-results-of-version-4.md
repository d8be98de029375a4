# D338. An early result of version 4 with a quitter did not replay

**State:** fixed, but files from before version 3 are not read. **Found by:** a review.

## How it showed
Of eight races by `95081437` in which a player quits while it is out, that build confirms all, and `5b4cea25` rejects three.

## Cause
The ranking rule changed within version 4 ([W20](W20-quit-while-out.md)), and the frozen reader had only the later one.

## Fix
It confirms a result that follows either rule throughout. Nothing in a file says which build made it.
Files from before version 3 are still not read, and are called that. A reader for them was not tried. Their inputs are chained otherwise, so it would be a third frozen reader.

## Tests
`a_result_by_the_first_rule_of_version_4_is_confirmed_from_its_folder_or_as_one_file`. `a_file_of_a_version_that_cannot_be_read_is_a_bad_file_and_not_an_invalid_one` expects what is left.

## Cost
A result of a later build of version 4 is confirmed too if a quorum signed it by the earlier rule.
