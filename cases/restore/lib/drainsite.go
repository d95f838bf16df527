//go:build ignore

// drainsite ADDR IDENTITY SITE [undo] calls Admin.DrainSite until it says that it is done.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c := must(client.Dial([]string{os.Args[1]}, client.WithTLS(must(client.LoadIdentity(os.Args[2])))))
	request := &kestrelv1.DrainSiteRequest{Site: os.Args[3], Undo: len(os.Args) > 4}
	for ; ; time.Sleep(300 * time.Millisecond) {
		if progress := must(kestrelv1.NewAdminClient(c.Conn()).DrainSite(ctx, request)); progress.Done {
			fmt.Println(progress.Detail)
			return
		}
	}
}
