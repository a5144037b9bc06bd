# Why the overall top 50 stops once memory is full

**The question**, for one quiet machine with 32 cores: with the full feed, 200 workers and 60 MiB each, the overall top 50 stops at about 272 s
until the feed ends. What is it waiting for? A model at a tenth of the feed does not show it, so it needs the full size.
