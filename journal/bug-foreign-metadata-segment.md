# Open: another cluster's metadata segment can stop the good controllers

## How it shows

One controller's metadata segment is replaced by a longer one from another cluster, with the same name and the same epochs, and there is a
full outage. That log counts as the furthest, and leads. A good controller crashed on copying from it, and nothing served. In that run the
two good logs were left as they were, but if the batches' boundaries agree they would take the other cluster's entries.

## The cause

The controllers' logs are checked byte by byte, but compared with each other only by where they end.

## What was tried

No fix yet. Two drawn seeds (78 and 97) that put in a foreign segment lost nothing. `Proof.java` compares batches for the partitions, and
the same comparison should be made for the metadata before `/position/metadata` is answered.

## The test

`tests/test_known_issues_disks.py`, which is expected to fail.
