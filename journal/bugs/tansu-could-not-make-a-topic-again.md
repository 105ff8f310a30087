# Scripts failed when Tansu could not make a topic again

**Found by** two runs of CI, in which Tansu did not create a topic that it had just deleted.

**A wrong guess.** That it passes. Asking again for 30 s did not help.

**Fix.** The three scripts start Tansu on an empty store. Their connectors are stopped meanwhile, and find the same new, empty topic.
