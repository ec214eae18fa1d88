# With one bootstrap node, homes that restart together take 8 to 10 s to become ready

**Found by** the tester of an earlier fix, a model, on real processes. **Open:** no fix has been tried.

They took about a second before that node began to name its newcomers to each other. By reading, it names those behind NAT too, and the roll call waits for them.
