package main

import (
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/larkcast/larkcast/internal/proto/network"
)

type manifestPort struct {
	Name, Protocol string
	Port           int `yaml:"containerPort"`
}

type manifestMount struct {
	Name    string
	Path    string `yaml:"mountPath"`
	SubPath string `yaml:"subPath"`
}

type manifestContainer struct {
	Args      []string
	Env       []struct{ Name, Value string }
	Ports     []manifestPort
	Mounts    []manifestMount `yaml:"volumeMounts"`
	Liveness  any             `yaml:"livenessProbe"`
	Startup   any             `yaml:"startupProbe"`
	Readiness struct {
		Get struct{ Path, Port string } `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
}

type manifestSpec struct {
	ClusterIP      string `yaml:"clusterIP"`
	PublishUnready bool   `yaml:"publishNotReadyAddresses"`
	Policy         string `yaml:"podManagementPolicy"`
	Replicas       int
	MaxUnavailable int `yaml:"maxUnavailable"`
	Template       struct {
		Spec struct{ Containers []manifestContainer }
	}
}

// manifest returns the Kubernetes manifest's objects by kind.
func manifest(t *testing.T) map[string]manifestSpec {
	text, err := os.ReadFile("../../deploy/kubernetes.yaml")
	must(t, err)
	specs := map[string]manifestSpec{}
	for document := range strings.SplitSeq(string(text), "\n---\n") {
		var object struct {
			Kind string
			Spec manifestSpec
		}
		must(t, yaml.Unmarshal([]byte(document), &object))
		specs[object.Kind] = object.Spec
	}
	return specs
}

func TestNothingThatBringsPodsTogetherWaitsForTheirReadiness(t *testing.T) {
	specs := manifest(t)
	service, set := specs["Service"], specs["StatefulSet"]
	if service.ClusterIP != "None" || !service.PublishUnready {
		t.Error("an unready pod has no name")
	}
	if c := set.Template.Spec.Containers[0]; set.Policy != "Parallel" || c.Liveness != nil || c.Startup != nil {
		t.Error("a pod that waits for its peers holds them back, or is killed")
	}
}

func TestThePodsConfirmAPublishWhileOneIsReplaced(t *testing.T) {
	specs := manifest(t)
	others := specs["StatefulSet"].Replicas - specs["PodDisruptionBudget"].MaxUnavailable - 1
	if needed := network.New("test", network.DefaultBeta, nil, nil).Confirmations; others < needed {
		t.Errorf("a producer has %d other pods, and needs %d", others, needed)
	}
}

func TestThePodsPortsAndVolumesAreThoseOfItsNode(t *testing.T) {
	c := manifest(t)["StatefulSet"].Template.Spec.Containers[0]
	for _, variable := range c.Env {
		t.Setenv(variable.Name, variable.Value)
	}
	var all commands
	parsed, err := parse(&all, c.Args, io.Discard)
	must(t, err)
	for _, variable := range c.Env {
		if slices.Contains(unreadVariables(parsed.Flags()), variable.Name) {
			t.Errorf("nothing reads %s", variable.Name)
		}
	}
	opens := func(name, protocol, address string) bool {
		return slices.ContainsFunc(c.Ports, func(p manifestPort) bool {
			return p.Name == name && p.Protocol == protocol && fmt.Sprint(":", p.Port) == address
		})
	}
	if probe := c.Readiness.Get; probe.Path != "/readyz" || !opens(probe.Port, "TCP", all.Node.Metrics) || !opens("peers", "UDP", all.Node.Listen) {
		t.Errorf("the node listens on %s and %s, and the pod has %+v and %+v", all.Node.Listen, all.Node.Metrics, c.Ports, probe)
	}
	want := []manifestMount{{Name: "data", Path: all.Node.Data}, {Name: "network", Path: path.Dir(all.Node.Network)}}
	if !slices.Equal(c.Mounts, want) {
		t.Errorf("it mounts %v, want %v", c.Mounts, want)
	}
}
