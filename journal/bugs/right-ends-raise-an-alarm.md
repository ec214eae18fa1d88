# Retiring a key at the status's ends raised a lasting alarm

**Found by** a tester (a model), with the acceptance script `retiring-at-the-given-ends-raises-a-lasting-alarm`.

**How it showed.** Every node had the note `network_file` for good, if the key had once replaced a block.

**Cause.** Each entry was compared with its number's replacement alone.

**Fix.** There is no note if another end is that replacement or descends from it.

**Cost.** None.

**Test.** `TestRetiringAtTheStatusEndsRaisesNoNote`.
