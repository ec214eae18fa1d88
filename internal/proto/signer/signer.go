// Package signer signs for producers and voters whose keys may be anywhere: in memory, in a
// hardware module or behind a network call.
package signer

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
)

// ErrFailed is the cause of every error from Sign.
var ErrFailed = errors.New("the signer failed")

// ErrRefused is what the error of a signer matches that works, and will not sign a message.
var ErrRefused = errors.New("the signer refuses")

// Signer is one Ed25519 key.
type Signer struct {
	Key ident.Key
	// NoHints says that it is to be asked for neither hints nor outlines.
	NoHints bool
	// Watch, if set, is called before each call to a key that is not in memory. Its result is then told the outcome.
	Watch   func() (ended func(error))
	private crypto.Signer
}

// New refuses a key that is not Ed25519.
func New(private crypto.Signer) (Signer, error) {
	if key, ok := private.(ed25519.PrivateKey); private == nil || ok && len(key) != ed25519.PrivateKeySize {
		return Signer{}, errors.New("it holds no key")
	}
	public, ok := private.Public().(ed25519.PublicKey)
	if !ok || len(public) != ed25519.PublicKeySize {
		return Signer{}, fmt.Errorf("its public key is a %T, not an ed25519.PublicKey", private.Public())
	}
	return Signer{Key: ident.Key(public), private: private}, nil
}

// Of returns the signer of a key in memory.
func Of(private ed25519.PrivateKey) Signer {
	return Signer{Key: ident.KeyOf(private), private: private}
}

// InMemory returns the private key, or nil if signing is a call that may wait or fail.
func (s Signer) InMemory() ed25519.PrivateKey {
	private, _ := s.private.(ed25519.PrivateKey)
	return private
}

// Sign calls done on the event loop with a signature that verifies, or an error. For a key in memory
// it does so before it returns. Any other signer is called on a goroutine of its own.
func (s Signer) Sign(e *env.Env, arithmetic suite.Suite, message []byte, done func(block.Signature, error)) {
	if private := s.InMemory(); private != nil {
		done(arithmetic.Sign(private, message), nil)
		return
	}
	var (
		sig block.Signature
		err error
	)
	e.Start(env.Job{
		Work: env.Sign,
		Run:  func() { sig, err = s.Call(arithmetic, message) },
		Done: func() { done(sig, err) },
	})
}

// Call is Sign for a caller off the event loop, whom it keeps waiting.
func (s Signer) Call(arithmetic suite.Suite, message []byte) (sig block.Signature, err error) {
	if private := s.InMemory(); private != nil {
		return arithmetic.Sign(private, message), nil
	}
	if s.Watch != nil {
		ended := s.Watch()
		defer func() { ended(err) }()
	}
	answer, err := s.private.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return sig, fmt.Errorf("%w: %w", ErrFailed, err)
	}
	copy(sig[:], answer)
	if len(answer) != len(sig) || !arithmetic.Verify([]suite.Signed{{Key: s.Key, Message: message, Sig: sig}})[0] {
		return block.Signature{}, fmt.Errorf("%w: its signature is not valid for %s", ErrFailed, s.Key)
	}
	return sig, nil
}
