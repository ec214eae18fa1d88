package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/larkcast/larkcast"
)

// DefaultWait is how long a publish waits for its confirmation before it answers that it is pending.
const DefaultWait = 30 * time.Second

const (
	// leastPatience is how long a publish may wait its turn, however short its wait is.
	leastPatience = time.Second
	// savingTime is what a publish gets on top of that to be signed and saved. A signer has 10 s.
	savingTime = 12 * time.Second
)

// Published is the answer to a publish that is confirmed.
type Published struct {
	larkcast.BlockID
	// Siblings are the hashes of the other versions of its number that the node knows of.
	Siblings []larkcast.Hash `json:"siblings,omitempty"`
}

// parsePublish returns what a publish's query says.
func (a api) parsePublish(query url.Values) (d larkcast.Draft, wait time.Duration, err error) {
	// The index keeps each label, and must not keep the request's whole line with it.
	d = larkcast.Draft{Producer: a.node.Key(), Label: strings.Clone(query.Get("label")), RequestID: query.Get("request")}
	if len(d.Label) > larkcast.MaxLabelSize {
		return d, 0, invalid("a label holds at most %d bytes", larkcast.MaxLabelSize)
	}
	if query.Has("request") && d.RequestID == "" {
		return d, 0, invalid("request cannot be empty")
	}
	if query.Has("seq") {
		d.Seq, err = parseSeq(query.Get("seq"))
		if err != nil {
			return d, 0, err
		}
	}
	if err := parseSigner(query, "producer", &d.Producer); err != nil {
		return d, 0, err
	}
	for name, flag := range map[string]*bool{"replace": &d.Replace, "retry": &d.Retry} {
		if !query.Has(name) {
			continue
		}
		*flag, err = strconv.ParseBool(query.Get(name))
		if err != nil {
			return d, 0, invalid("%s is true or false", name)
		}
	}
	if d.Retry && d.RequestID == "" {
		return d, 0, invalid("a retry needs the ID of the request that it repeats")
	}
	// No server knows whether its answer was read, so any request without an ID may be a retry.
	d.Retry = d.Retry || d.RequestID == ""
	wait, err = waitOf(query, DefaultWait)
	return d, wait, err
}

// parseSigner reads the key that is to sign, if the query names one. The node would take a zero key for its own.
func parseSigner(query url.Values, name string, key *larkcast.Key) error {
	if !query.Has(name) {
		return nil
	}
	if err := key.UnmarshalText([]byte(query.Get(name))); err != nil {
		return invalid("%s: %v", name, err)
	} else if *key == (larkcast.Key{}) {
		return fmt.Errorf("%s is all zeros: %w", name, larkcast.ErrNotListed)
	}
	return nil
}

// noteTry tells the node of a publish that may be turned away before its body has memory, so that the node can take the retry.
func (a api) noteTry(r *http.Request) {
	if d, _, err := a.parsePublish(r.URL.Query()); err == nil && d.RequestID != "" && !d.Retry && d.Producer != a.node.Key() {
		_ = a.node.AdmitsDraft(d, 0) // the endpoint gives the answer
	}
}

func (a api) publish(w http.ResponseWriter, r *http.Request) error {
	d, wait, err := a.parsePublish(r.Form)
	if err != nil {
		return err
	}
	if err := cmp.Or(a.checkPublishLength(r, d.Producer), a.node.AdmitsDraft(d, int(min(max(0, r.ContentLength), larkcast.MaxBlockSize)))); err != nil {
		return err
	}
	d.Patience = max(cmp.Or(wait, DefaultWait), leastPatience)
	submit, err := a.readDraft(r, d)
	if err != nil {
		return err
	}
	client, release := lingering(r)
	defer release()
	ctx, cancel := context.WithTimeout(client, wait)
	defer cancel()
	saving, giveUp := context.WithTimeout(client, d.Patience+savingTime)
	defer giveUp()
	publication, err := submit(saving)
	r.Body.Close() // waiting for the confirmation takes no memory
	switch {
	case endedBy(saving, err) && client.Err() == nil && !errors.Is(err, larkcast.ErrBusy):
		return &Problem{Code: "unavailable", Message: "the disk has not saved the block yet, and still may: repeat the request to find out"}
	case err != nil:
		return interruption(client, err)
	}
	if err := publication.Wait(ctx); err != nil {
		return withBlock(err, publication.BlockID)
	}
	return reply(w, http.StatusOK, Published{publication.BlockID, publication.Siblings()})
}

// readDraft reads a request's block, and returns the call that publishes it, which the caller must make.
func (a api) readDraft(r *http.Request, d larkcast.Draft) (func(context.Context) (*larkcast.Publication, error), error) {
	streamed, err := strconv.ParseBool(r.Form.Get("stream"))
	if err != nil && r.Form.Has("stream") {
		return nil, invalid("stream is true or false")
	}
	if !streamed {
		err = a.readBlock(r, &d)
		return func(ctx context.Context) (*larkcast.Publication, error) { return a.node.SubmitDraft(ctx, d) }, err
	}
	if r.Form.Has("spans") {
		return nil, invalid("a streamed block has no spans: give stream or spans")
	}
	d.Body, d.NoCopy = make([]byte, 0, max(0, r.ContentLength)), true
	// Only a broken body abandons the draft, and not a client that closes its side after a whole one.
	writer, err := a.node.Begin(context.WithoutCancel(r.Context()), d)
	if err != nil {
		return nil, err
	}
	if err := copyBody(writer, r, "block", larkcast.MaxBlockSize); err != nil {
		writer.Abandon()
		return nil, err
	}
	return writer.Seal, nil
}

// withBlock returns the problem of a block that is saved and not confirmed.
func withBlock(err error, id larkcast.BlockID) *Problem {
	problem, _ := problemOf(err)
	problem.BlockID = &id
	return problem
}
