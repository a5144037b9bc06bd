# Long texts were left out of pages and of the memory of reads

An independent tester (a model) found this.

**How it showed.** A read of rows with 150 KB keys ended its worker. Open results and maxima of long texts took a gateway past its limits.

**The cause.** Pages and claims counted items.

**The fix.** A scan's page counts each 2 KiB as one more item. Results and aggregates count their texts. A subscription's changes, gathered groups and exports [were bounded later](bug-answers-without-a-bound.md).

**The test.** `long_texts_end_pages_sooner_and_count_against_the_memory_limit`.

**The cost.** Wide rows take more round trips.
