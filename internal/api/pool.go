package api

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// poolTimeout bounds a unary request's wait for a pool.
const poolTimeout = 5 * time.Second

// reserveDivisor is the ratio of a pool's capacity to its reserve.
const reserveDivisor = 8

// pool divides a limited resource among clients.
//
// A client holds at most share. It gets more only if what it holds already does not exceed what
// remains free afterwards, so clients at their limits leave a part for one that holds nothing. That part
// halves with each further client, so every client also has a minimum share of a reserve beyond capacity.
type pool struct {
	// unit names what the pool counts, for errors.
	unit            string
	capacity, share int
	// getClientCount returns the number of clients that divide the reserve. If it is nil, there is no reserve.
	getClientCount func() int

	// mutex also guards the pool's accounts and reservations.
	mutex sync.Mutex
	used  int
	// waiting has the accounts with waiters. They are served in turn.
	waiting []*account
}

// account is one client's use of a pool.
type account struct {
	pool *pool
	used int
	// waiters has *waiter elements, oldest first.
	waiters list.List
}

type waiter struct {
	reservation *reservation
	amount      int
	granted     chan struct{}
}

// reservation is the part of an account that one request holds. Its methods are safe on any
// goroutine, and acquire nothing after close.
type reservation struct {
	account  *account
	amount   int
	waiter   *list.Element
	isClosed bool
}

func (a *account) hasRoom(amount int) bool {
	return a.used+amount <= a.pool.share && (a.used <= a.pool.capacity-a.pool.used-amount || a.fitsMinimumShare(amount))
}

func (a *account) fitsMinimumShare(amount int) bool {
	p, reserve := a.pool, a.pool.capacity/reserveDivisor
	return p.getClientCount != nil && (a.used+amount)*p.getClientCount() <= reserve && p.used+amount <= p.capacity+reserve
}

func (a *account) newOverloadedError() *ir.Error {
	return ir.Errorf(ir.CodeOverloaded,
		"the client has used its share of this replica, which is at most %d %s; retry later", a.pool.share, a.pool.unit)
}

// acquire returns a reservation of amount, which the caller must close.
func (a *account) acquire(ctx context.Context, amount int) (*reservation, *ir.Error) {
	acquired := &reservation{account: a}
	if acquired.tryResize(amount) {
		return acquired, nil
	}
	if err := acquired.waitFor(ctx, amount); err != nil {
		return nil, err
	}
	return acquired, nil
}

// grantWaiters serves the oldest waiter of each account in turn, until none fits.
func (p *pool) grantWaiters() {
	for index := 0; index < len(p.waiting); {
		served := p.waiting[index]
		if oldest := served.waiters.Front(); oldest != nil {
			next := oldest.Value.(*waiter)
			if !served.hasRoom(next.amount) {
				index++
				continue
			}
			served.waiters.Remove(oldest)
			next.reservation.waiter = nil
			next.reservation.add(next.amount)
			close(next.granted)
		}
		p.waiting = slices.Delete(p.waiting, index, index+1)
		if served.waiters.Len() > 0 {
			p.waiting = append(p.waiting, served)
		}
	}
}

func (r *reservation) add(delta int) {
	r.amount += delta
	r.account.used += delta
	r.account.pool.used += delta
}

// isBehindWaiters reports whether older requests of the client must be served first.
func (r *reservation) isBehindWaiters() bool { return r.amount == 0 && r.account.waiters.Len() > 0 }

func (r *reservation) tryAddLocked(delta int) bool {
	if r.isClosed || delta > 0 && (r.isBehindWaiters() || !r.account.hasRoom(delta)) {
		return false
	}
	r.add(delta)
	if delta < 0 {
		r.account.pool.grantWaiters()
	}
	return true
}

// tryAdd changes the amount by delta and reports whether that was possible without waiting.
func (r *reservation) tryAdd(delta int) bool {
	r.account.pool.mutex.Lock()
	defer r.account.pool.mutex.Unlock()
	return r.tryAddLocked(delta)
}

// release returns amount to the pool.
func (r *reservation) release(amount int) { r.tryAdd(-amount) }

// tryResize is tryAdd with the new amount. An amount above the share takes the whole share.
func (r *reservation) tryResize(amount int) bool {
	r.account.pool.mutex.Lock()
	defer r.account.pool.mutex.Unlock()
	return r.tryAddLocked(min(amount, r.account.pool.share) - r.amount)
}

// mustWait reports whether no amount can be acquired now.
func (r *reservation) mustWait() bool {
	r.account.pool.mutex.Lock()
	defer r.account.pool.mutex.Unlock()
	return r.isBehindWaiters()
}

// enqueue returns a channel that is closed once the reservation has amount. It releases the current
// amount first, so waiters cannot deadlock. The reservation must be open and not waiting.
func (r *reservation) enqueue(amount int) <-chan struct{} {
	p := r.account.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.add(-r.amount)
	if r.account.waiters.Len() == 0 {
		p.waiting = append(p.waiting, r.account)
	}
	added := &waiter{reservation: r, amount: min(amount, p.share), granted: make(chan struct{})}
	r.waiter = r.account.waiters.PushBack(added)
	p.grantWaiters()
	return added.granted
}

// waitFor blocks until the reservation has amount. It closes the reservation if it fails.
func (r *reservation) waitFor(ctx context.Context, amount int) (err *ir.Error) {
	select {
	case <-r.enqueue(amount):
		return nil
	case <-time.After(poolTimeout):
		err = r.account.newOverloadedError()
	case <-ctx.Done():
		err = errTimeout
	}
	r.close()
	return err
}

// close releases the amount and cancels a wait. It may be called repeatedly.
func (r *reservation) close() {
	p := r.account.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.add(-r.amount)
	if r.waiter != nil {
		r.account.waiters.Remove(r.waiter)
	}
	r.waiter, r.isClosed = nil, true
	p.grantWaiters()
}
