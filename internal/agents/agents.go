// Package agents creates the actor of an off-ledger process from its role in the registry.
package agents

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/agent/committeeagent"
	"github.com/fallowmere/hopgate/internal/agent/lightclientagent"
	"github.com/fallowmere/hopgate/internal/agent/optimisticagent"
	"github.com/fallowmere/hopgate/internal/relayer"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// Config configures an agent.
type Config = agent.Config

// listModules maps each protocol's name to its off-ledger part.
func listModules() map[string]agent.Module {
	return map[string]agent.Module{
		committee.Name:   committeeagent.NewModule(),
		lightclient.Name: lightclientagent.NewModule(),
		optimistic.Name:  optimisticagent.NewModule(),
	}
}

// New returns the agent that the registry's record of the process env.Name() describes.
func New(env actor.Environment, config Config) (*agent.Host, error) {
	process := config.Registry.GetProcess(env.Name())
	if process == nil {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "registry revision %d has no process %q", config.Registry.Revision(), env.Name())
	}
	host, modules := agent.NewHost(env, config), listModules()
	sources := map[string]agent.Source{}
	for _, name := range slices.Sorted(maps.Keys(modules)) {
		if install := modules[name].Roles[process.Role]; install != nil {
			install(host)
			return host, nil
		}
		if process.Role == registry.RoleRelayer {
			sources[name] = modules[name].NewSource(host)
		}
	}
	if process.Role != registry.RoleRelayer {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "process %q has the role %q, for which this binary has no agent",
			process.Name, process.Role)
	}
	relayer.Install(host, sources)
	return host, nil
}
