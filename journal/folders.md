# Folders that show the design

**Problem.** `internal/` had over 70 folders side by side, and a newcomer could not see the four roles in them. `source.go` also embedded 50,000 lines that no author's build needs, as a review had counted (not my run).

**Choice.** A script grouped the packages into the four roles, `protocol`, `core`, `process`, `tools`, `testing` and `base`. Names and public import paths stayed. The folders say whose a package is, and the layers in
`internal/architecture_test.go` still say who may import it. The two differ: `executor/speculate` lies below `core/node`, which imports it.

`scripts/source-list` writes `source.go`. It lists patterns for each package, and no files, since a list of files would change with nearly every commit.

**What the script missed.** Two scripts hold source that is built against another tree: the made-up next release, and the user that `scripts/upgrade` builds against old releases. The first had kept the old paths, and the second had lost them.
The rule that cores read no clock went by the folders' prefixes, and so caught `speculate` once that had moved.

**Not done.** I read the five downloads and `resolve.Chain` in order to merge the former and split the latter, and did neither. The downloads share little but one rule for the size of a piece.
Scheduling and migration each use over twenty of the chain's fields and methods, so types of their own would only have pointed back at it.
