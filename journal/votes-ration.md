# Refusing votes over the network's capacity

## The problem

Four real nodes on loopback were offered 30,000 votes a second, each key within its own limit. Every cast got 202, and three in ten were then lost.
[Shedding](votes-overload.md) protects relays, but comes after the voter has said yes.

## The rule

Voters divide 11,400 votes a second by max-min fairness once the excess over 12,000 a second has reached 24,000. A key above its share gets `busy`.
Relays now shed only from an excess of 48,000: the gap holds the votes that were accepted before their voters could know. The bound on held votes rose from 96 to 128 MB with it.
A node too slow to see the overload goes by its peers' answers to polls. It needs over two thirds of them, and never falls below an equal share, so that liars cannot silence a key.

Real, four nodes and the load on four cores, 10 s a run:

| nodes | offered a second | accepted a second | of those, delivered | p95 |
| --- | --- | --- | --- | --- |
| `92772d5`, two runs | 30,000 | 30,017; 30,013 | 71.2%; 69.8% | 4.6 s |
| rationing, two runs | 30,000 | 13,254; 13,229 | 100.00%; 100.00% | 41 ms |
| rationing | 5,000 | all | 100.00% | 64 ms |
| two of each | 5,000 | all | 100.00% | 66 ms |
| two of each | 30,000 | 21,608 | 88.9% | 4.3 s |

Old voters keep to no ration, so a mixed network that they overload still sheds.

## Other options

These were reasoned about, and not measured.

- Refusing only while the node itself sheds starts when the loss has begun. It remains as a second line, for votes that the node would shed.
- Refusing every key in an overload lets one loud key stop the quiet ones.
- Passing on what peers report would let a rumour of overload keep itself alive.
