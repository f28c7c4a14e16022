package api

import (
	"context"
	"math/rand/v2"
	"testing"
)

func isGranted(granted <-chan struct{}) bool {
	select {
	case <-granted:
		return true
	default:
		return false
	}
}

func TestClientsAtTheirLimitsLeaveRoomForAnother(t *testing.T) {
	p := &pool{capacity: 1000, share: 400}
	for _, expected := range []int{400, 300, 150, 75} {
		held := &reservation{account: &account{pool: p}}
		for held.tryAdd(1) {
			if held.amount > p.share {
				t.Fatalf("a client holds %d, above the share of %d", held.amount, p.share)
			}
		}
		if held.amount != expected {
			t.Errorf("a client holds %d, expected %d", held.amount, expected)
		}
	}
}

func TestPoolServesAClientInOrderAndClientsInTurn(t *testing.T) {
	p := &pool{capacity: 1, share: 1}
	heavy, light := &account{pool: p}, &account{pool: p}
	reservations := []*reservation{{account: heavy}, {account: heavy}, {account: heavy}, {account: light}}
	var grants []<-chan struct{}
	for _, waiting := range reservations {
		grants = append(grants, waiting.enqueue(1))
	}
	for _, index := range []int{0, 1, 3, 2} {
		if !isGranted(grants[index]) || p.used != 1 {
			t.Fatalf("reservation %d is not the only one that is granted", index)
		}
		reservations[index].close()
	}
}

func TestCancelledWaiterDoesNotBlockTheNext(t *testing.T) {
	client := &account{pool: &pool{capacity: 100, share: 10}}
	if _, err := client.acquire(t.Context(), 5); err != nil {
		t.Fatal(err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := client.acquire(cancelled, 10); err == nil {
		t.Error("a client holds 15 of a share of 10")
	}
	if !(&reservation{account: client}).tryAdd(5) {
		t.Error("the rest of the share is not available")
	}
}

func TestPoolKeepsItsBoundsAndGetsEverythingBack(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 0)), &pool{capacity: 1000, share: 300}
	accounts, reservations := make([]account, 6), make([]reservation, 60)
	for index := range reservations {
		accounts[index%len(accounts)].pool = p
		reservations[index].account = &accounts[index%len(accounts)]
	}
	for range 20_000 {
		switch r := &reservations[random.IntN(len(reservations))]; {
		case random.IntN(4) == 0:
			if r.close(); r.tryAdd(1) {
				t.Fatal("a closed reservation grows")
			}
			*r = reservation{account: r.account}
		case r.waiter != nil:
		case random.IntN(4) == 0:
			r.enqueue(random.IntN(400))
		default:
			r.tryResize(random.IntN(100))
		}
		amounts, total := map[*account]int{}, 0
		for _, r := range reservations {
			amounts[r.account] += r.amount
			total += r.amount
		}
		for owner, amount := range amounts {
			if oldest := owner.waiters.Front(); oldest != nil && owner.hasRoom(oldest.Value.(*waiter).amount) {
				t.Fatal("a waiter that fits is not granted")
			}
			if amount != owner.used || amount > p.share || total != p.used || total > p.capacity {
				t.Fatalf("an account holds %d and counts %d; the pool holds %d and counts %d",
					amount, owner.used, total, p.used)
			}
		}
	}
	for index := range reservations {
		reservations[index].close()
	}
	if p.used != 0 || len(p.waiting) != 0 {
		t.Errorf("the pool has %d used and %d waiting accounts after every close", p.used, len(p.waiting))
	}
}

func TestEveryClientKeepsItsMinimumShare(t *testing.T) {
	const clientCount, minimumShare = 20, 50
	p := &pool{capacity: clientCount * minimumShare * reserveDivisor, share: 3000}
	p.getClientCount = func() int { return clientCount }
	for index := range clientCount {
		held := &reservation{account: &account{pool: p}}
		for held.tryAdd(1) {
			if p.used > p.capacity+p.capacity/reserveDivisor {
				t.Fatalf("the clients hold %d, above the capacity of %d and its reserve", p.used, p.capacity)
			}
		}
		if held.amount < minimumShare {
			t.Errorf("client %d holds %d, expected at least %d", index, held.amount, minimumShare)
		}
	}
}
