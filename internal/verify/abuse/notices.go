package main

import (
	"context"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-works/mews/api"
)

// reserveTree reserves every path of the fleet's, as a task that truly began before all of the fleet's did.
func reserveTree(ctx context.Context, a *abuser) (attack, error) {
	return reserve(ctx, a, func(*api.Interest) {}, func(path string) string { return path })
}

// forgedAge does the same from a transaction that has just begun, and claims to be older than the cluster.
func forgedAge(ctx context.Context, a *abuser) (attack, error) {
	return reserve(ctx, a, func(in *api.Interest) {
		if begun, err := a.nodes[0].Begin(ctx, &api.BeginRequest{}); err == nil {
			in.Txn, in.Snapshot, in.ReserveAge = begun.Txn, begun.Snapshot, 1
		}
	}, func(path string) string { return path })
}

// forgedTopics may not read the fleet's paths. It reserves paths of its own that have the same xxhash.
func forgedTopics(ctx context.Context, a *abuser) (attack, error) {
	return reserve(ctx, a, func(*api.Interest) {}, collide)
}

// reserve has 12 transactions each reserve a twelfth of the fleet's paths, or what stands in for them.
// Each starts again when its stream ends or it is told that it is doomed.
func reserve(ctx context.Context, a *abuser, forge func(*api.Interest), standIn func(path string) string) (attack, error) {
	const callers = 12
	var old [callers]*api.BeginResponse
	for i := range old {
		var err error
		if old[i], err = a.nodes[0].Begin(ctx, &api.BeginRequest{}); err != nil {
			return nil, err
		}
	}
	var reads [callers][]*api.Observation
	return func(ctx context.Context) {
		if reads[0] == nil { // the fleet's tree was not there until now
			paths, err := a.mews(ctx, a.cluster.Token(), "glob", "bench/**").Output()
			if err != nil {
				a.count("failures to list the fleet's tree", ": "+err.Error())
			}
			for i, path := range strings.Fields(string(paths)) {
				reads[i%callers] = append(reads[i%callers], &api.Observation{Path: api.Escape(standIn(path))})
			}
		}
		a.swarm(ctx, callers, func(n node, caller int) error {
			now, err := n.Begin(ctx, &api.BeginRequest{})
			if err != nil {
				return err
			}
			in := &api.Interest{Txn: old[caller].Txn, Snapshot: now.Snapshot, ReserveAge: old[caller].Snapshot, Reads: reads[caller]}
			forge(in)
			return hold(ctx, n, in)
		})
	}, nil
}

// hold returns nil once the transaction is doomed.
func hold(ctx context.Context, n node, in *api.Interest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := n.Listen(ctx)
	if err != nil {
		return err
	}
	go func() { // a failure to send shows in Recv
		for next := []*api.Interest{in}; stream.Send(&api.ListenRequest{Interests: next}) == nil && pause(ctx, time.Second); {
			next = nil
		}
	}()
	for {
		if told, err := stream.Recv(); err != nil || slices.Contains(told.Txns, in.Txn) {
			return err
		}
	}
}

// collide finds a path in the abuser's home with the same XXH64 as the victim.
// Each step of that hash can be undone, so the last 8 of 24 bytes can be solved for.
func collide(victim string) string {
	const p1, p2, p3, p4, p5 uint64 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
	inverse := func(odd uint64) uint64 {
		return new(big.Int).ModInverse(new(big.Int).SetUint64(odd), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	}
	over1, over2 := inverse(p1), inverse(p2)
	h := xxhash.Sum64String(victim)
	h = (h ^ h>>32) * inverse(p3)
	h = (h ^ h>>29 ^ h>>58) * over2
	h ^= h >> 33
	h = bits.RotateLeft64((h-p4)*over1, -27)
	for salt := byte('a'); ; salt++ {
		path, state := append([]byte(home+"/forged-"), salt), p5+24
		for lane := range slices.Chunk(path, 8) {
			state = bits.RotateLeft64(state^bits.RotateLeft64(binary.LittleEndian.Uint64(lane)*p2, 31)*p1, 27)*p1 + p4
		}
		last := binary.LittleEndian.AppendUint64(nil, bits.RotateLeft64((h^state)*over1, -31)*over2)
		if !slices.Contains(last, 0) && !slices.Contains(last, '/') {
			return string(append(path, last...))
		}
	}
}
