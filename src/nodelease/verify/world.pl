# What world.c prints, without an MPI library: the ranks exchange their numbers through PMI-1, and add them up.
# It does not spin while it waits, so hundreds of them can share a machine.
use Socket;
my ($rank, $size, $sum) = (0, 1, 0);
if ($ENV{PMI_PORT}) {
    my ($host, $port) = split /:/, $ENV{PMI_PORT};
    socket my $server, PF_INET, SOCK_STREAM, 0 or die "socket: $!";
    connect $server, sockaddr_in($port, inet_aton $host) or die "connect: $!";
    my $call = sub {
        syswrite $server, "cmd=$_[0]\n" if @_;
        <$server> // die "the PMI server has closed the connection\n";
    };
    $call->("initack pmiid=$ENV{PMI_ID}");
    ($size, $rank) = map { $call->() =~ /(\d+)$/ } 1 .. 3;
    $call->("put kvsname=probe key=rank$rank value=$rank");
    $call->("barrier_in");
    $sum += $call->("get kvsname=probe key=rank$_") =~ /value=(\d+)/ ? $1 : die "no rank $_\n" for 0 .. $size - 1;
    $call->("finalize");
}
print "world $rank $size 1 $sum\n";
