// Package client calls a node's local HTTP API. Its errors match those of package larkcast.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/host/rawio"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// ErrNoNode means that nothing answers on the socket, so the request was not sent.
var ErrNoNode = errors.New("no node is running")

// Client is safe for concurrent use.
type Client struct{ http http.Client }

// Unix returns a client of the node that runs in a data folder. It connects when it is first used.
func Unix(dir string) *Client { return newClient(dir, httpapi.DialUnix) }

func newClient(dir string, dial func(ctx context.Context, dir string) (net.Conn, error)) *Client {
	return &Client{http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := dial(ctx, dir)
			if err != nil {
				return nil, fmt.Errorf("%w in %s (%w)", ErrNoNode, dir, err)
			}
			return rawio.Conn(conn), nil
		},
		DisableCompression: true, MaxIdleConnsPerHost: 64,
	}}}
}

// Close drops idle connections. A stream ends with its context.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Fetch writes a block's bytes to w. A zero id.Hash takes the only version.
func (c *Client) Fetch(ctx context.Context, id larkcast.BlockID, w io.Writer) error {
	path := fmt.Sprintf("/v1/blocks/%s/%d", id.Producer, id.Seq)
	if id.Hash != (larkcast.Hash{}) {
		path += "?hash=" + id.Hash.String()
	}
	answer, err := c.open(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if buffer, ok := w.(*bytes.Buffer); ok {
		buffer.Grow(int(min(max(answer.ContentLength, 0), larkcast.MaxBlockSize)) + bytes.MinRead)
	}
	_, err = io.Copy(w, answer.Body)
	return err
}

// Cast is [larkcast.Node.Cast].
func (c *Client) Cast(ctx context.Context, b larkcast.Ballot) (larkcast.CastResult, error) {
	query := url.Values{}
	if b.Voter != (larkcast.Key{}) {
		query.Set("voter", b.Voter.String())
	}
	if b.Wait {
		query.Set("wait", httpapi.DefaultWait.String()) // the votes' window ends it sooner
	}
	if b.Urgent {
		query.Set("urgent", "true")
	}
	var result larkcast.CastResult
	err := c.send(ctx, "/v1/votes/batch?"+query.Encode(), httpapi.VoteBatch{Votes: b.Votes}, &result)
	if problem, ok := errors.AsType[*httpapi.Problem](err); ok && problem.Accepted != nil {
		return larkcast.CastResult{Accepted: *problem.Accepted, Acknowledged: problem.Acknowledged}, err
	}
	return result, err
}

// Status returns the node's status.
func (c *Client) Status(ctx context.Context) (larkcast.Status, error) {
	var status larkcast.Status
	err := c.call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// Peers lists the node's sessions.
func (c *Client) Peers(ctx context.Context) ([]larkcast.Peer, error) {
	var answer struct{ Peers []larkcast.Peer }
	err := c.call(ctx, http.MethodGet, "/v1/peers", nil, &answer)
	return answer.Peers, err
}

// Ban is [larkcast.Node.Ban].
func (c *Client) Ban(ctx context.Context, peer larkcast.Key, d time.Duration) error {
	return c.call(ctx, http.MethodPut, fmt.Sprintf("/v1/bans/%s?for=%s", peer, url.QueryEscape(d.String())), nil, nil)
}

// ForceReady makes the node ready without its peers' answers.
func (c *Client) ForceReady(ctx context.Context) error {
	return c.call(ctx, http.MethodPost, "/v1/ready", nil, nil)
}

// Ready returns nil if the node is ready.
func (c *Client) Ready(ctx context.Context) error {
	return c.call(ctx, http.MethodGet, "/readyz", nil, nil)
}

// send posts a JSON request.
func (c *Client) send(ctx context.Context, path string, request, into any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, path, body, into)
}

// call decodes the JSON answer to a request, unless into is nil.
func (c *Client) call(ctx context.Context, method, path string, body []byte, into any) error {
	answer, err := c.open(ctx, method, path, body)
	if err != nil {
		return err
	}
	return decode(answer, into)
}

// open returns the answer to a request if it is a success, and else its *httpapi.Problem.
func (c *Client) open(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	return c.openFrom(ctx, method, path, bytes.NewReader(body))
}

func (c *Client) openFrom(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://larkcast"+path, body)
	if err != nil {
		return nil, err
	}
	describe(request, body)
	answer, err := c.http.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // without the made-up URL
	}
	if answer.StatusCode < http.StatusMultipleChoices {
		return answer, nil
	}
	problem := new(httpapi.Problem)
	if err := decode(answer, problem); err != nil {
		return nil, fmt.Errorf("the node answered %s: %w", answer.Status, err)
	}
	return nil, problem
}

// decode reads an answer to its end, so that its connection can be used again.
func decode(answer *http.Response, into any) error {
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	if err != nil || into == nil {
		return err
	}
	return json.Unmarshal(text, into)
}
