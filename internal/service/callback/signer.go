package callback

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"fmt"
	"io"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/strictjson"
)

const (
	// SignerCalls is the most requests at once for one key. Messages that wait for one are sent together, up to maxMessages.
	SignerCalls, maxMessages = 5, 64
	// signTimeout is the longest that the node waits for any signature.
	signTimeout = 10 * time.Second
)

// signer is a key that the application holds. Callers take turns to send what all of them have waiting.
type signer struct {
	application *Application
	key         larkcast.Key
	calls       chan struct{} // holds a token for each request under way
	// A refusal fails its whole request, so what a block can do without waits apart. Neither has a buffer.
	needed, optional chan *signing
}

// signing is one message. The other fields are valid once done is closed.
type signing struct {
	message   []byte
	done      chan struct{}
	signature []byte
	err       error
}

type signRequest struct {
	Key      larkcast.Key `json:"key"`
	Messages [][]byte     `json:"messages"`
}

// Signer returns a key that the application holds.
func (a *Application) Signer(key larkcast.Key) crypto.Signer {
	return &signer{a, key, make(chan struct{}, SignerCalls), make(chan *signing), make(chan *signing)}
}

func (s *signer) Public() crypto.PublicKey { return ed25519.PublicKey(s.key[:]) }

func (s *signer) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	own, waiting := &signing{message: message, done: make(chan struct{})}, s.optional
	if bytes.HasPrefix(message, []byte("larkcast block")) || bytes.HasPrefix(message, []byte("larkcast vote")) {
		waiting = s.needed
	}
	select {
	case waiting <- own:
	case s.calls <- struct{}{}:
		s.sign(gather(own, waiting))
		<-s.calls
	case <-time.After(signTimeout):
		return nil, fmt.Errorf("the signer at %s has been busy for %v", s.application.address, signTimeout)
	}
	<-own.done
	return own.signature, own.err
}

// gather returns a message with those that wait.
func gather(own *signing, waiting <-chan *signing) []*signing {
	batch := []*signing{own}
	for len(batch) < maxMessages {
		select {
		case other := <-waiting:
			batch = append(batch, other)
		default:
			return batch
		}
	}
	return batch
}

func (s *signer) sign(batch []*signing) {
	request := signRequest{Key: s.key}
	for _, one := range batch {
		request.Messages = append(request.Messages, one.message)
	}
	ctx, cancel := context.WithTimeout(context.Background(), signTimeout)
	defer cancel()
	signatures, err := call(ctx, s.application, "/v1/sign", request, func(text []byte) ([][]byte, error) {
		return parseSignatures(text, len(batch))
	})
	for i, one := range batch {
		if one.err = err; err == nil {
			one.signature = signatures[i]
		}
		close(one.done)
	}
}

func parseSignatures(text []byte, count int) ([][]byte, error) {
	var answer struct {
		Signatures [][]byte `json:"signatures"`
	}
	if err := strictjson.Unmarshal(text, &answer); err != nil {
		return nil, err
	}
	if len(answer.Signatures) != count {
		return nil, fmt.Errorf("it gave %d signatures for %d messages", len(answer.Signatures), count)
	}
	for _, signature := range answer.Signatures {
		if len(signature) != ed25519.SignatureSize {
			return nil, fmt.Errorf("a signature has %d bytes, not %d", len(signature), ed25519.SignatureSize)
		}
	}
	return answer.Signatures, nil
}
