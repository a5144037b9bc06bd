# A long pipeline kept a gateway from answering others

An independent tester (a model) found this.

**How it showed.** Other clients waited for seconds.

**The cause.** From reading the code: buffered statements ran without ever yielding.

**The fix.** A connection yields between statements after 5 ms.

**The test.** There is no regression test yet. The tester's script was not run again.

**The cost.** Not measured.
