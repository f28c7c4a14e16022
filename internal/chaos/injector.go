// Package chaos injects faults into a network whose processes all run on this machine, and submits
// forged evidence to it with the keys in its directory.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/timeutil"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// waitTimeout bounds each wait for the network to react.
	waitTimeout  = 2 * time.Minute
	pollInterval = 25 * time.Millisecond
)

// Options configure an Injector. The zero value is valid.
type Options struct {
	// Client names the client that sends messages; the default is netdir.DefaultClient.
	Client string
	// Executable is the binary with which processes restart; the default is the running one.
	Executable string
}

// Injector acts on one network. It is safe for concurrent use.
type Injector struct {
	directory  netdir.Directory
	executable string
	registry   *registry.Registry
	client     *client.Client
	forge      forge.Forge

	toolMutex sync.Mutex
	tool      *tool
}

// Open returns an Injector for the network in directory. It refuses a network that has a process
// off loopback or whose keys are not in directory.
func Open(directory netdir.Directory, options Options) (*Injector, error) {
	current, err := directory.LoadRegistry()
	if err != nil {
		return nil, err
	}
	if process := netdir.FindRemoteProcess(current); process != nil {
		return nil, ir.Errorf(ir.CodeUnauthorized,
			"process %s at %s is not on loopback only; chaos is for networks that `hopgate init` made without --hosts",
			process.Name, process.Address)
	}
	for _, process := range current.Records().Processes {
		if _, err := os.Stat(directory.GetProcessDirectory(process.Name)); err != nil {
			return nil, ir.Errorf(ir.CodeUnauthorized, "%s lacks the keys of process %s; chaos needs the directory that `hopgate init` made, not a bundle",
				directory, process.Name)
		}
	}
	network, err := client.Open(string(directory), client.Options{Name: options.Client})
	if err != nil {
		return nil, err
	}
	return &Injector{
		directory:  directory,
		executable: options.Executable,
		registry:   current,
		client:     network,
		forge:      newForge(directory, current),
	}, nil
}

// newForge returns a Forge that signs with the active epochs of current.
func newForge(directory netdir.Directory, current *registry.Registry) forge.Forge {
	keyring := directoryKeyring{}
	for _, keySet := range current.Records().KeySets {
		for index, member := range keySet.Members {
			for _, epoch := range keySet.Epochs {
				keyring[epoch.Keys[index]] = directory.GetProcessKeyring(member)
			}
		}
	}
	return forge.Forge{Registry: current, Keyring: keyring}
}

// Close releases the connections. It undoes no fault.
func (i *Injector) Close() {
	i.client.Close()
	if i.tool != nil {
		i.tool.close()
	}
}

// directoryKeyring maps each signing key of the network to the keyring of its process.
type directoryKeyring map[ir.PublicKey]ir.Keyring

func (k directoryKeyring) Sign(public ir.PublicKey, digest ir.Hash) (ir.Signature, error) {
	if keyring := k[public]; keyring != nil {
		return keyring.Sign(public, digest)
	}
	return ir.Signature{}, fmt.Errorf("key %s is in no key set", public)
}

// Fault is an injected fault, as recorded in the directory's run/faults.jsonl.
type Fault struct {
	bench.Fault
	directory netdir.Directory
	undo      func(context.Context) error
}

// Undo reverts the fault and records its end. It completes even if ctx has ended.
func (f *Fault) Undo(ctx context.Context) error {
	err := f.undo(context.WithoutCancel(ctx))
	return errors.Join(err, f.RecordEnd())
}

// RecordEnd records the fault's end without reverting it.
func (f *Fault) RecordEnd() error {
	f.End = time.Now()
	return bench.RecordFault(f.directory, f.Fault)
}

// startFault records a fault and then calls inject. If that fails, the fault is undone.
func (i *Injector) startFault(ctx context.Context, record bench.Fault, inject, undo func(context.Context) error) (*Fault, error) {
	record.Start = time.Now()
	fault := &Fault{Fault: record, directory: i.directory, undo: undo}
	if err := bench.RecordFault(i.directory, record); err != nil {
		return nil, err
	}
	if err := inject(ctx); err != nil {
		return nil, errors.Join(err, fault.Undo(ctx))
	}
	return fault, nil
}

// describeFault returns the record of action on processes, with the ledgers and links that they serve.
func (i *Injector) describeFault(action string, processes []string) bench.Fault {
	record := bench.Fault{Name: action + " " + strings.Join(processes, ",")}
	isTarget := func(name string) bool { return slices.Contains(processes, name) }
	for _, ledger := range i.registry.Records().Ledgers {
		if slices.ContainsFunc(i.listReplicas(ledger.ID), isTarget) {
			record.Ledgers = append(record.Ledgers, ledger.Name)
			continue
		}
		for _, profile := range i.registry.GetOutbound(ledger.ID) {
			if slices.ContainsFunc(listAgents(profile), isTarget) && !slices.Contains(record.Links, [2]string{profile.To.Name, ledger.Name}) {
				record.Links = append(record.Links, [2]string{ledger.Name, profile.To.Name})
			}
		}
	}
	return record
}

func (i *Injector) listReplicas(ledger ir.LedgerID) []string {
	return i.registry.GetValidators(ledger).Members
}

// waitUntil polls isDone until it is true or fails, for at most waitTimeout. ir.CodeUnavailable is no failure: another
// fault may have stopped a ledger, and a read also reports the deadline of ctx with that code.
func waitUntil(ctx context.Context, description string, isDone func() (bool, error)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, waitTimeout, fmt.Errorf("timeout after %s", waitTimeout))
	defer cancel()
	for {
		done, err := isDone()
		if (done || err != nil) && ir.GetCode(err) != ir.CodeUnavailable {
			return err
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return errors.Join(fmt.Errorf("wait until %s: %w", description, context.Cause(ctx)), err)
		}
	}
}
