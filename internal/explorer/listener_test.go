package explorer

import (
	"net"
	"net/http"
	"os"
	"testing"
)

func TestListenerServesOnlyItsUser(t *testing.T) {
	for userID, isServed := range map[int]bool{os.Geteuid(): true, os.Geteuid() + 1: false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		refusals := make(chan struct{}, 1)
		restricted, err := RestrictToUser(listener, userID, func() { refusals <- struct{}{} })
		if err != nil {
			t.Skipf("this system does not publish the owners of sockets: %v", err)
		}
		go func() { _ = Serve(t.Context(), restricted, http.NotFoundHandler()) }() // It ends with the test.
		response, err := http.Get("http://" + listener.Addr().String())
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != isServed || (len(refusals) == 0) != isServed {
			t.Errorf("a listener for user %d gave error %v and %d refusals to user %d", userID, err, len(refusals), os.Geteuid())
		}
	}
}
