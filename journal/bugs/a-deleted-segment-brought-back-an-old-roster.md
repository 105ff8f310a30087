# A deleted segment brought back an old roster (open)

A simulated node halted, saying that its folder was of an old copy that had run by itself. It was not. Nothing was lost, but it needed an operator.

Its disk had failed each sync for 17 s. Each try began a segment and deleted it again, up to number 104. The process restarted, saw none of those, and counted up to 54 in the same way, while the members changed twice.
Then the power went, and undid the deletions.

Opening takes the highest checkpoint of all records, but took the roster of the *last*. That was now the first run's. An outgrown roster with a later checkpoint than a peer's is just what a fork looks like.

Keeping the newest roster (f8cb614e) mended that seed, but a folder that was mixed from two lives of a machine was then believed though it lacked something (`lives::no_folder_is_believed_that_lacks_something_from_any_life_of_its_machine`). So it was undone.
Our first guess was that the peer's checkpoint lagged its own roster. The packets showed the segment's number, 105, and so the cause.
