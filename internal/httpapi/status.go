package httpapi

import (
	"net/http"
)

func (a api) status(w http.ResponseWriter, _ *http.Request) error {
	status, err := a.node.Status()
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, status)
}

func (a api) ready(w http.ResponseWriter, _ *http.Request) error {
	if err := a.node.Ready(); err != nil {
		return err
	}
	return reply(w, http.StatusOK, map[string]bool{"ready": true})
}
