//go:build linux

// Command regions-rig has the parts of scripts/regions: a network that delays and loses packets, and the two ends of
// a link whose messages are timed.
package main

import (
	"flag"
	"log"
	"time"
)

func main() {
	delay := flag.Duration("delay", 40*time.Millisecond, "forward: the time from one region to another")
	loss := flag.Float64("loss", 0, "forward: the percentage of packets that are lost")
	mbit := flag.Float64("mbit", 0, "forward: what a region can receive, in Mbit/s; 0 is unlimited")
	var l load
	flag.IntVar(&l.bytes, "bytes", 6400, "send: the size of a message")
	flag.DurationVar(&l.every, "every", 16*time.Millisecond, "send, receive: the time between messages")
	flag.DurationVar(&l.lasts, "for", 20*time.Second, "send, receive: how long messages are sent")
	flag.BoolVar(&l.data, "data", false, "send: send sections, and not messages that a slot waits for")
	flag.Parse()
	var err error
	switch flag.Arg(0) {
	case "forward":
		err = forward(*delay, *loss/100, *mbit*1e6/8)
	case "send":
		err = l.send()
	case "receive":
		err = l.receive()
	default:
		log.Fatal("usage: regions-rig [FLAGS] forward|send|receive")
	}
	if err != nil {
		log.Fatal(err)
	}
}
