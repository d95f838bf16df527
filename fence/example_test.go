package fence_test

import (
	"fmt"
	"log"
	"os"

	"example.com/kestrel/fence"
)

// A radio takes commands from whichever controller owns its record. Each controller sends
// uint64(lease.Fence()) along.
func Example() {
	folder, err := os.MkdirTemp("", "fences")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(folder)
	guard := fence.NewGuard(fence.Folder(folder))

	setPower := func(number uint64, watts int) {
		err := guard.Do("tower-7/radio-1", number, func() error {
			fmt.Println("power is now", watts)
			return nil
		})
		if err != nil {
			fmt.Println(err)
		}
	}
	setPower(41, 20)
	setPower(57, 40) // The record has failed over.
	setPower(41, 0)  // The old owner wakes up.
	// Output:
	// power is now 20
	// power is now 40
	// stale fence: "tower-7/radio-1" is at 57, not 41
}
