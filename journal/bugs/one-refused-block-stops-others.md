# One refused block stopped other producers

**Found by** a tester (a model), with the acceptance script `one-refused-block-stops-other-producers`.

**How it showed.** A nearly full store refused a block of 1 KB above a hole. Another producer's blocks fitted, and were never tried.

**Cause.** After a failure the saver tried only the producer with the fewest waiting bytes.

**Fix.** Producers go in the order of their last refusal, so one that has not been refused is first.

**Cost.** Each refusal still pauses the saver for half a second.

**Test.** `TestSaver_ProducersTakeTurnsAfterARefusal`.
