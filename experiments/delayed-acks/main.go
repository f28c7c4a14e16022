//go:build linux

// Command delayed-acks sends one-way streams of frames over loopback, and prints their delay and the receiver's packets for
// each way of using TCP_QUICKACK. journal/measurements/packets.md has its results.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var (
	rate     = flag.Float64("rate", 100, "frames per second and connection")
	duration = flag.Duration("duration", 25*time.Second, "length of the run")
	start    = time.Now()
)

const connectionCount, headerSize = 20, 12

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func sendFrames(conn net.Conn) {
	defer conn.Close()
	for time.Since(start) < *duration {
		time.Sleep(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		frame := make([]byte, headerSize+int(rand.ExpFloat64()*rand.ExpFloat64()*4000))
		binary.BigEndian.PutUint32(frame, uint32(len(frame)-headerSize))
		binary.BigEndian.PutUint64(frame[4:], uint64(time.Since(start)))
		_, err := conn.Write(frame)
		checkError(err)
	}
}

// receiveFrames delays the acknowledgement of all frames but each period-th. A period of 0 leaves the option alone.
func receiveFrames(conn *net.TCPConn, period int) (delays []time.Duration, packetCount uint32) {
	raw, err := conn.SyscallConn()
	checkError(err)
	for header := make([]byte, headerSize); ; {
		checkError(raw.Read(func(descriptor uintptr) bool {
			if _, _, err := unix.Recvfrom(int(descriptor), header, unix.MSG_PEEK); err != nil {
				return false
			}
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				packetCount = info.Segs_out
			}
			if period > 0 {
				checkError(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, (len(delays)%period+1)/period))
			}
			return true
		}))
		if _, err := io.ReadFull(conn, header); err != nil {
			return delays, packetCount
		}
		_, err := io.ReadFull(conn, make([]byte, binary.BigEndian.Uint32(header)))
		checkError(err)
		delays = append(delays, time.Since(start)-time.Duration(binary.BigEndian.Uint64(header[4:])))
	}
}

func runVariant(period int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(err)
	var group sync.WaitGroup
	var delays [connectionCount][]time.Duration
	var packetCounts [connectionCount]uint32
	for index := range connectionCount {
		sender, err := net.Dial("tcp", listener.Addr().String())
		checkError(err)
		receiver, err := listener.Accept()
		checkError(err)
		go sendFrames(sender)
		group.Go(func() { delays[index], packetCounts[index] = receiveFrames(receiver.(*net.TCPConn), period) })
	}
	group.Wait()
	all, packetCount := slices.Concat(delays[:]...), uint32(0)
	for _, count := range packetCounts {
		packetCount += count
	}
	slices.Sort(all)
	onTimeCount, _ := slices.BinarySearch(all, 10*time.Millisecond)
	fmt.Printf("period %7d: %.2f acknowledgements per frame, p99 %s, p99.9 %s, %.3f%% over 10 ms\n", period,
		float64(packetCount)/float64(len(all)), all[len(all)*99/100], all[len(all)*999/1000], 100-100*float64(onTimeCount)/float64(len(all)))
}

func main() {
	flag.Parse()
	var group sync.WaitGroup
	for _, period := range []int{0, 2, 3, 4, 1_000_000} {
		group.Go(func() { runVariant(period) })
	}
	group.Wait()
}
