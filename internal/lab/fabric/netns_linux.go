package fabric

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// StartIsolated starts a program in a new network namespace, whose only way out is the device that it
// returns. The namespace has no name, so the kernel removes it once the program and the device are gone.
func StartIsolated(program *exec.Cmd, k Kernel) (device io.ReadWriteCloser, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // never unlocked, so the thread ends and nothing else runs in the namespace
		if err = unix.Unshare(unix.CLONE_NEWNET); err != nil {
			err = fmt.Errorf("making a network namespace: %w: run as root, or under `unshare -Ur`", err)
			return
		}
		if device, err = openTUN(); err != nil {
			return
		}
		// The program inherits this thread's low priority, so that the links never wait for a node.
		if err = cmp.Or(configure(k), unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19)); err == nil {
			err = program.Start()
		}
		if err != nil {
			device.Close()
		}
	}()
	<-done
	return device, err
}

// The main thread never ends, and its namespace is the one that /proc/self shows: keep it out of this.
func init() { runtime.LockOSThread() }

// tun is a device's descriptor. It does not block, and stays out of Go's poller.
type tun int

func (t tun) Read(p []byte) (int, error)  { return unix.Read(int(t), p) }
func (t tun) Write(p []byte) (int, error) { return unix.Write(int(t), p) }
func (t tun) Close() error                { return unix.Close(int(t)) }

func openTUN() (io.ReadWriteCloser, error) {
	const path = "/dev/net/tun"
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("making a TUN device: %w", err)
	}
	return tun(fd), nil
}

// configure acts on the calling thread's namespace alone.
func configure(k Kernel) error {
	for name, value := range k.Sysctls {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return fmt.Errorf("setting %s to %q: %w (BBR must be in net.ipv4.tcp_allowed_congestion_control; bbr=false does without)",
				name, value, err)
		}
	}
	commands := []string{
		"ip link set lo up",
		fmt.Sprintf("ip link set %s mtu %d txqueuelen 20000 up", deviceName, min(k.MTU, maxPacket)),
		fmt.Sprintf("ip address add %s/32 dev %s", k.Address, deviceName),
		fmt.Sprintf("ip route add 10.0.0.0/8 dev %s initcwnd %d initrwnd %d", deviceName, cmp.Or(k.InitialWindow, 10), max(k.InitialWindow, 100)),
	}
	if k.PaceMbit > 0 { // the burst is 4 ms at that rate
		commands = append(commands, fmt.Sprintf("tc qdisc replace dev %s root tbf rate %.0fkbit burst %.0f limit 16mb",
			deviceName, k.PaceMbit*1000, max(4*maxPacket, k.PaceMbit*500)))
	}
	for _, command := range commands {
		words := strings.Fields(command)
		if said, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", command, err, said)
		}
	}
	return nil
}
