package httpapi

import (
	"net/http"

	"github.com/larkcast/larkcast"
)

func (a api) status(w http.ResponseWriter, _ *http.Request) error {
	return a.large.reply(w, statusAnswer, func() (any, error) { return a.node.Status() })
}

func (a api) peers(w http.ResponseWriter, _ *http.Request) error {
	peers, err := a.node.Peers()
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string][]larkcast.Peer{"peers": peers})
}

func (a api) forceReady(w http.ResponseWriter, r *http.Request) error {
	client, release := lingering(r)
	defer release()
	return noContent(w, interruption(client, a.node.ForceReady(client)))
}

func (a api) ready(w http.ResponseWriter, _ *http.Request) error {
	if err := a.node.Healthy(); err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string]bool{"ready": true})
}
