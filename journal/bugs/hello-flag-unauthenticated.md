# A Hello's flag was acted on before it was authenticated

**Found by** a reviewer (a model), who read the handshake beside the Noise specification.

## How it showed

In no run. One Hello with the flag and no Finish made a node call itself reachable. So did a punch whose flag was set on the way.

## Cause

The flag lay outside the Noise transcript, and the responder acted on it when the Hello came.

## Fix

The flag is the first byte of the first Noise payload, which the transcript covers. The responder notes at the Hello whether the caller is a stranger, since its own dial may follow, and acts at the Finish.

## Test

`TestOnlyAnAuthenticatedHelloShowsThatStrangersGetIn`.

## Other options, and wrong guesses

Putting the flag in the prologue would fail every such handshake with earlier releases. They ignore the payload's value, and still get the flag in its old place.
Believing the old place at the Finish, for callers of earlier releases, needs a mark for new callers and leaves the hole open for old ones. Dial-backs give the same proof without it.

## Cost

The proof comes a round trip later, and not from the Hellos of earlier releases. A member can still lie about being a stranger, and dial-backs are still not authenticated.
