//go:build unix && !linux

package transport

import "time"

// alarm is a Go timer with the methods of alarm_linux.go.
type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) {
	return &alarm{timer: time.NewTimer(maxDelay), closed: make(chan struct{})}, nil
}

func (a *alarm) setDelay(delay time.Duration) { a.timer.Reset(delay) }

func (a *alarm) serveExpiries(expire func()) {
	for {
		select {
		case <-a.timer.C:
			expire()
		case <-a.closed:
			return
		}
	}
}

func (a *alarm) close() { close(a.closed) }
