// What a callback throws comes back to the caller, from whichever thread. Run in an empty folder.

using System;
using System.Collections.Concurrent;
using System.IO;
using System.Threading;
using Skidline;

sealed class Counter : Game
{
    public Func<int, byte> Count = frame => (byte)frame;

    public override int StateSize => 1;
    public override int Seats => 2;
    public override ulong Buttons => 0;
    public override void Start(Span<byte> state) => state.Fill(Count(Race.NoFrame));
    public override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs) => state.Fill(Count(frame));
    public override void Rank(ReadOnlySpan<byte> state, Span<byte> seats) => (Ranking ?? new byte[] { 0, 1 }).CopyTo(seats);
    public override bool IsOver(ReadOnlySpan<byte> state) => Ranking != null;
    public byte[] Ranking;
    public bool IsFree;
    public override bool RunsOnAnyThread => IsFree;

    public bool SawRemoval;
    public override void Notice(RaceEvent news) => SawRemoval |= news.Kind == EventKind.Removed;
}

sealed class Unplugged : ITransport
{
    public volatile int Thread;

    public void Send(int seat, ReadOnlySpan<byte> datagram)
    {
        Thread = Environment.CurrentManagedThreadId;
        GC.Collect(); // The callbacks must outlive it.
        throw new IOException();
    }

    public int Receive(Span<byte> room) => int.MaxValue; // An endless flood of datagrams that are too long.
}

sealed class Pipe : ITransport
{
    public ConcurrentQueue<byte[]> In, Out;

    public static volatile Action<Pipe> OnSend;

    public void Send(int seat, ReadOnlySpan<byte> datagram)
    {
        OnSend?.Invoke(this);
        Out.Enqueue(datagram.ToArray());
    }

    public int Receive(Span<byte> room)
    {
        if (!In.TryDequeue(out var datagram)) return 0;
        datagram.CopyTo(room);
        return datagram.Length;
    }
}

static class Misuse
{
    static T Throws<T>(Action call) where T : Exception
    {
        try { call(); }
        catch (T error) { return error; }
        throw new Exception($"expected a {typeof(T)}");
    }

    static void Expect(bool holds)
    {
        if (!holds) throw new Exception("unexpected");
    }

    static void Check(Func<int, byte> count) => Race.CheckDeterminism(new Counter { Count = count }, 9, (frame, seat) => 0);

    static void WriteRoster(string keys)
    {
        var lives = $"\"{Race.DrawLife()}\", \"{Race.DrawLife()}\"";
        File.WriteAllText("roster.json", $"{{\"race\": \"misuse\", \"keys\": [{keys}], \"first_lives\": [{lives}]}}");
    }

    // The other duellist can record a removal only with the leaver's vote.
    static void DisposingLeavesPolitely(bool runsOnAnyThread, bool aSendFails)
    {
        ConcurrentQueue<byte[]> there = new ConcurrentQueue<byte[]>(), back = new ConcurrentQueue<byte[]>();
        Func<string, Pipe, Options> seat = (name, pipe) =>
            new Options { KeyPath = name + ".key", RosterPath = "roster.json", DataPath = name + runsOnAnyThread + aSendFails, Transport = pipe };
        Counter leaving = new Counter { IsFree = runsOnAnyThread }, staying = new Counter();
        var leaver = new Peer(leaving, seat("zürich", new Pipe { In = back, Out = there }));
        var stayer = new Peer(staying, seat("other", new Pipe { In = there, Out = back }));
        for (; leaver.Refresh(0).Frame < 9; Thread.Sleep(8)) stayer.Refresh(0);
        // The stayer is on this thread, so a Dispose that waited for it would get no vote.
        if (runsOnAnyThread) leaver.Dispose();
        var thread = leaver.DisposeInBackground();
        var failures = aSendFails ? 1 : 0;
        Pipe.OnSend = pipe =>
        {
            if (pipe.Out == there && failures-- > 0) throw new IOException();
        };
        while (!staying.SawRemoval && !stayer.Refresh(0).Done) Thread.Sleep(8);
        var wait = runsOnAnyThread ? (Action)Leavers.Wait : leaver.Dispose;
        if (aSendFails) Throws<IOException>(wait);
        wait();
        leaver.Dispose();
        Pipe.OnSend = null;
        Expect(staying.SawRemoval && !leaving.SawRemoval && !thread.IsAlive && Leavers.AreDone);
        stayer.Abandon();
    }

    static void FailASend(Pipe pipe)
    {
        var sends = 0;
        Pipe.OnSend = it =>
        {
            if (it == pipe && Interlocked.Increment(ref sends) == 1) throw new IOException();
        };
        while (Volatile.Read(ref sends) < 2) Thread.Sleep(1);
        Pipe.OnSend = null;
    }

    static void APeerWhoseSendHasFailedLeavesPolitely(bool isTold)
    {
        var leaver = InADuel(new Counter(), "-7" + isTold, out var stayer, out var staying, out var pipe);
        FailASend(pipe);
        if (isTold)
        {
            Throws<IOException>(() => leaver.Refresh(0));
            leaver.Leave();
        }
        var thread = leaver.DisposeInBackground();
        while (!staying.SawRemoval && !stayer.Refresh(0).Done) Thread.Sleep(8);
        thread.Join();
        Expect(staying.SawRemoval);
        if (!isTold) Throws<IOException>(Leavers.Wait);
        stayer.Abandon();
    }

    // With its rival gone, a polite leave would take a minute.
    static void APeerThatHasThrownAndHasNotLeftMakesWayForTheNext()
    {
        var peer = InADuel(new Counter(), "-8", out var stayer, out _, out var pipe);
        FailASend(pipe);
        Throws<IOException>(() => peer.Refresh(0));
        stayer.Abandon();
        Expect(peer.DisposeInBackground().Join(TimeSpan.FromSeconds(30)));
    }

    // The next peer may want its port at once.
    static void APeerThatNobodyNeedsIsGoneWhenDisposeReturns(bool hasThrown)
    {
        var peer = InADuel(new Counter { IsFree = true }, "-9" + hasThrown, out var stayer, out _, out var pipe);
        if (hasThrown)
        {
            FailASend(pipe);
            Throws<IOException>(() => peer.Refresh(0));
        }
        else
        {
            for (peer.Leave(); !peer.Refresh(0).Done; Thread.Sleep(8)) stayer.Refresh(0);
        }
        peer.Dispose();
        Expect(Leavers.AreDone);
        stayer.Abandon();
    }

    static void ABrokenPeerIsDisposedOfInTheBackground()
    {
        ConcurrentQueue<byte[]> there = new ConcurrentQueue<byte[]>(), back = new ConcurrentQueue<byte[]>();
        Func<string, Pipe, Options> seat = (name, pipe) =>
            new Options { KeyPath = name + ".key", RosterPath = "roster.json", DataPath = name + "-2", Transport = pipe };
        var mistaken = new Counter();
        var broken = new Peer(mistaken, seat("zürich", new Pipe { In = back, Out = there }));
        var sound = new Peer(new Counter(), seat("other", new Pipe { In = there, Out = back }));
        mistaken.Ranking = new byte[] { 1, 1 };
        Expect(Throws<SkidlineException>(() =>
        {
            for (; !broken.Refresh(0).Done; Thread.Sleep(8)) sound.Refresh(0);
        }).Code == Code.Broken);
        sound.Abandon();
        broken.DisposeInBackground().Join();
        back.Enqueue(new byte[1]);
        Thread.Sleep(50);
        Expect(!back.IsEmpty);
    }

    static Peer InADuel(Counter leaving, string folder, out Peer stayer) => InADuel(leaving, folder, out stayer, out _, out _);

    static Peer InADuel(Counter leaving, string folder, out Peer stayer, out Counter staying, out Pipe leavers)
    {
        ConcurrentQueue<byte[]> there = new ConcurrentQueue<byte[]>(), back = new ConcurrentQueue<byte[]>();
        Func<string, Pipe, Options> seat = (name, pipe) =>
            new Options { KeyPath = name + ".key", RosterPath = "roster.json", DataPath = name + folder, Transport = pipe };
        var leaver = new Peer(leaving, seat("zürich", leavers = new Pipe { In = back, Out = there }));
        stayer = new Peer(staying = new Counter(), seat("other", new Pipe { In = there, Out = back }));
        for (; leaver.Refresh(0).Frame < 9; Thread.Sleep(8)) stayer.Refresh(0);
        return leaver;
    }

    static void APeerIsBusyWhileItIsDisposedOf()
    {
        var leaving = new Counter();
        var leaver = InADuel(leaving, "-3", out var stayer);
        ManualResetEvent isInItsGame = new ManualResetEvent(false), mayGoOn = new ManualResetEvent(false);
        leaving.Count = frame =>
        {
            isInItsGame.Set();
            mayGoOn.WaitOne();
            return (byte)frame;
        };
        var thread = new Thread(leaver.Dispose) { IsBackground = true };
        thread.Start();
        while (!isInItsGame.WaitOne(8)) Expect(!stayer.Refresh(0).Done);
        Expect(Throws<SkidlineException>(leaver.Abandon).Code == Code.Busy);
        Expect(Throws<SkidlineException>(leaver.Dispose).Code == Code.Busy);
        mayGoOn.Set();
        while (!thread.Join(8)) stayer.Refresh(0);
        stayer.Abandon();
    }

    static void AGameThatDisposesOfItsLeaverDoesNotWaitForItself(bool runsOnAnyThread)
    {
        var leaving = new Counter { IsFree = runsOnAnyThread };
        var leaver = InADuel(leaving, "-4" + runsOnAnyThread, out var stayer);
        var hasReturned = new ManualResetEvent(false);
        leaving.Count = frame =>
        {
            leaver.Dispose();
            Expect(Throws<SkidlineException>(Leavers.Wait).Code == Code.Busy);
            hasReturned.Set();
            return (byte)frame;
        };
        var thread = leaver.DisposeInBackground();
        while (!hasReturned.WaitOne(8)) Expect(!stayer.Refresh(0).Done);
        while (!thread.Join(8)) stayer.Refresh(0);
        stayer.Abandon();
    }

    static void ATransportThatDisposesOfItsLeaverIsToldThatItIsBusy(bool runsOnAnyThread)
    {
        var leaver = InADuel(new Counter { IsFree = runsOnAnyThread }, "-6" + runsOnAnyThread, out var stayer);
        var thread = leaver.DisposeInBackground();
        var wasTold = new ManualResetEvent(false);
        Pipe.OnSend = pipe =>
        {
            if (Throws<SkidlineException>(leaver.Dispose).Code == Code.Busy && Throws<SkidlineException>(Leavers.Wait).Code == Code.Busy)
                wasTold.Set();
        };
        while (!wasTold.WaitOne(8)) Expect(!stayer.Refresh(0).Done);
        Pipe.OnSend = null;
        while (!thread.Join(8)) stayer.Refresh(0);
        stayer.Abandon();
    }

    static void WhatAGameThrowsAsItLeavesComesBackOnce(bool inBackground)
    {
        var leaving = new Counter();
        var leaver = InADuel(leaving, "-5" + inBackground, out var stayer);
        leaving.Count = frame => { throw new IOException(); };
        if (inBackground) leaver.DisposeInBackground();
        var thread = new Thread(() => Throws<IOException>(leaver.Dispose));
        thread.Start();
        while (!thread.Join(8)) stayer.Refresh(0);
        leaver.Dispose();
        stayer.Abandon();
    }

    static void WhatAGameThrowsOnAnyThreadComesBackOnce()
    {
        var leaving = new Counter { IsFree = true };
        var leaver = InADuel(leaving, "-10", out var stayer);
        leaving.Count = frame => { throw new IOException(); };
        for (leaver.Dispose(); !Leavers.AreDone; Thread.Sleep(8)) stayer.Refresh(0);
        Throws<IOException>(Leavers.Wait);
        Leavers.Wait();
        leaver.Dispose();
        stayer.Abandon();
    }

    static void ThreadsThatDisposeInTheBackgroundAtOnceShareOneLeaver(Options options)
    {
        for (var round = 0; round < 20; round++)
        {
            var peer = new Peer(new Counter(), options);
            peer.Abandon(); // or each round would take seconds
            Thread[] callers = new Thread[3], leavers = new Thread[3];
            var waiting = callers.Length;
            for (var at = 0; at < callers.Length; at++)
            {
                var own = at;
                (callers[own] = new Thread(() =>
                {
                    for (Interlocked.Decrement(ref waiting); Volatile.Read(ref waiting) > 0;) { }
                    leavers[own] = peer.DisposeInBackground();
                })).Start();
            }
            foreach (var caller in callers) caller.Join();
            peer.Dispose();
            Expect(Array.TrueForAll(leavers, it => it == leavers[0] && !it.IsAlive));
        }
    }

    static void AClosedPartyRacesOverItsOwnTransportEvenOnceItIsDisposedOf(string[] keys)
    {
        ConcurrentQueue<byte[]> there = new ConcurrentQueue<byte[]>(), back = new ConcurrentQueue<byte[]>();
        var invitation = Party.ClosedInvitation("misuse", keys);
        var options = new PartyOptions { KeyPath = "zürich.key", Name = "Zoë", Transport = new Pipe { In = back, Out = there } };
        Expect(Throws<SkidlineException>(() => Party.Host(options)).Code == Code.BadArgument);
        Expect(Throws<SkidlineException>(() => Party.Join(options, invitation + "a")).Code == Code.BadArgument);
        Expect(Throws<SkidlineException>(() => Party.ClosedInvitation("misuse", new[] { "key" })).Code == Code.BadArgument);
        var host = Party.Join(options, invitation);
        var guest = Party.Join(new PartyOptions { KeyPath = "other.key", Transport = new Pipe { In = there, Out = back } }, invitation);
        Expect(Throws<SkidlineException>(() => host.Choose(new byte[Race.MaxChoice + 1])).Code == Code.BadArgument);
        Expect(Throws<SkidlineException>(() => host.Race(new Counter(), "early")).Code == Code.NotNow);
        var parties = new[] { host, guest };
        foreach (var party in parties) party.SetReady(true);
        while (host.Members().Length < 2 || guest.Members().Length < 2 || !host.Overview().CanStartWithAll) Thread.Sleep(8);
        Expect(guest.Members()[0].Person.Name == "Zoë" && guest.Members()[0].IsHost && guest.Members()[1].Person.Key == keys[1]);
        Expect(Throws<SkidlineException>(guest.Start).Code == Code.NotNow);
        Expect(guest.WayBack() == invitation);
        Expect(Throws<SkidlineException>(() => host.StartWithout("key")).Code == Code.BadArgument);
        Expect(Throws<SkidlineException>(() => guest.StartWithout(keys[0])).Code == Code.NotNow);
        host.Start();
        var peers = new Peer[2];
        for (var at = 0; peers[0] == null || peers[1] == null; at = 1 - at)
        {
            if (!parties[at].Poll(out var news)) Thread.Sleep(2);
            if (news.Kind == NewsKind.Load) parties[at].Loaded();
            if (news.Kind == NewsKind.Go) peers[at] = parties[at].Race(new Counter(), "party-" + at);
        }
        foreach (var party in parties) party.Dispose();
        Expect(Throws<SkidlineException>(host.Start).Code == Code.BadHandle);
        GC.Collect();
        for (; peers[0].Refresh(0).Frame < 30; Thread.Sleep(8)) Expect(!peers[1].Refresh(0).Done);
        foreach (var peer in peers) peer.Abandon();
    }

    static Party[] PartyOfTwo(string name, string[] keys, out Pipe hosts)
    {
        ConcurrentQueue<byte[]> there = new ConcurrentQueue<byte[]>(), back = new ConcurrentQueue<byte[]>();
        var invitation = Party.ClosedInvitation(name, keys);
        var host = Party.Join(new PartyOptions { KeyPath = "zürich.key", Transport = hosts = new Pipe { In = back, Out = there } }, invitation);
        var guest = Party.Join(new PartyOptions { KeyPath = "other.key", Transport = new Pipe { In = there, Out = back } }, invitation);
        while (host.Members().Length < 2 || guest.Members().Length < 2) Thread.Sleep(8);
        return new[] { host, guest };
    }

    // A second Dispose that did not wait would free the callbacks under the transport's thread.
    static void APartyIsBusyWhileItIsDisposedOf(string[] keys)
    {
        var parties = PartyOfTwo("busy", keys, out var pipe);
        ManualResetEvent isInItsTransport = new ManualResetEvent(false), mayGoOn = new ManualResetEvent(false);
        Pipe.OnSend = it =>
        {
            if (it != pipe) return;
            Expect(Throws<SkidlineException>(parties[0].Dispose).Code == Code.Busy);
            isInItsTransport.Set();
            mayGoOn.WaitOne();
        };
        isInItsTransport.WaitOne();
        var told = new ConcurrentQueue<Code>();
        for (var caller = 0; caller < 2; caller++)
            new Thread(() =>
            {
                try { parties[0].Dispose(); told.Enqueue(Code.Ok); }
                catch (SkidlineException error) { told.Enqueue(error.Code); }
            }) { IsBackground = true }.Start();
        while (told.IsEmpty) Thread.Sleep(1);
        mayGoOn.Set();
        while (told.Count < 2) Thread.Sleep(1);
        Expect(told.ToArray()[0] == Code.Busy && told.ToArray()[1] == Code.Ok);
        Pipe.OnSend = null;
        foreach (var party in parties) party.Dispose();
    }

    static void WhatAPartysTransportThrowsComesBackOnce(string[] keys)
    {
        var parties = PartyOfTwo("thrown", keys, out var pipe);
        FailASend(pipe);
        Throws<IOException>(parties[0].Dispose);
        Expect(Throws<SkidlineException>(parties[0].Start).Code == Code.BadHandle);
        foreach (var party in parties) party.Dispose();
    }

    static string Mistake(params byte[] ranking) => Throws<SkidlineException>(
        () => Race.CheckDeterminism(new Counter { Ranking = ranking }, 9, (frame, seat) => 0)).Message;

    static void ALeagueMayBeDisposedOfTwiceAndIsThenGone()
    {
        var league = new League(new LeagueOptions { Url = "http://127.0.0.1:1", LeagueKey = Race.CreateKey("league.key"), DataPath = "member" });
        Bulletin news;
        while (!league.Poll(out news)) Thread.Sleep(5);
        Expect(news.Kind == BulletinKind.Ready && league.Player().Length == 64);
        Expect(Throws<SkidlineException>(() => league.Call()).Code == Code.NotNow);
        league.Dispose();
        league.Dispose();
        Expect(Throws<SkidlineException>(() => league.Poll(out news)).Code == Code.BadHandle);
    }

    static void Main()
    {
        byte calls = 0;
        Check(frame => 7);
        Throws<DivideByZeroException>(() => Check(frame => (byte)(9 / (frame - 3))));
        Expect(Throws<SkidlineException>(() => Check(frame => calls++)).Code == Code.Invalid);

        Expect(Mistake(1).StartsWith("seat 0 is missing"));
        Expect(Mistake(1, 1).StartsWith("seat 1 is repeated"));
        Expect(Mistake(0, 9).StartsWith("seat 9 is not in this race"));

        var keys = $"\"{Race.CreateKey("zürich.key")}\", \"{Race.CreateKey("other.key")}\"";
        WriteRoster(keys);
        var options = new Options { KeyPath = "zürich.key", RosterPath = "roster.json", DataPath = "data" };
        Expect(Throws<SkidlineException>(() => new Peer(new Counter(), options)).Message.Contains("no address"));
        foreach (var oneThread in new[] { false, true })
        {
            var transport = new Unplugged();
            options.Transport = transport;
            options.OneThread = oneThread;
            Throws<DivideByZeroException>(() => new Peer(new Counter { Count = frame => (byte)(9 / (frame + 1)) }, options));
            Throws<IOException>(() =>
            {
                using (var peer = new Peer(new Counter(), options))
                    while (!peer.Refresh(0).Done) Thread.Sleep(5);
            });
            Expect(oneThread == (transport.Thread == Environment.CurrentManagedThreadId));
        }

        options.Transport = null;
        options.Listen = "127.0.0.1:0";
        var disposed = new Peer(new Counter(), options);
        disposed.Dispose();
        disposed.Dispose();
        Expect(Throws<SkidlineException>(() => disposed.Refresh(0)).Code == Code.BadHandle);
        ThreadsThatDisposeInTheBackgroundAtOnceShareOneLeaver(options);
        foreach (var runsOnAnyThread in new[] { false, true })
        foreach (var aSendFails in new[] { false, true })
        {
            WriteRoster(keys); // the first lives of the last one are spent
            DisposingLeavesPolitely(runsOnAnyThread, aSendFails);
        }
        WriteRoster(keys);
        APeerWhoseSendHasFailedLeavesPolitely(false);
        WriteRoster(keys);
        APeerWhoseSendHasFailedLeavesPolitely(true);
        WriteRoster(keys);
        APeerThatHasThrownAndHasNotLeftMakesWayForTheNext();
        WriteRoster(keys);
        ABrokenPeerIsDisposedOfInTheBackground();
        WriteRoster(keys);
        APeerIsBusyWhileItIsDisposedOf();
        WriteRoster(keys);
        WhatAGameThrowsAsItLeavesComesBackOnce(true);
        WriteRoster(keys);
        WhatAGameThrowsAsItLeavesComesBackOnce(false);
        WriteRoster(keys);
        WhatAGameThrowsOnAnyThreadComesBackOnce();
        foreach (var either in new[] { false, true })
        {
            WriteRoster(keys);
            AGameThatDisposesOfItsLeaverDoesNotWaitForItself(either);
            WriteRoster(keys);
            ATransportThatDisposesOfItsLeaverIsToldThatItIsBusy(either);
            WriteRoster(keys);
            APeerThatNobodyNeedsIsGoneWhenDisposeReturns(either);
        }

        var members = keys.Split(new[] { '"', ',', ' ' }, StringSplitOptions.RemoveEmptyEntries);
        AClosedPartyRacesOverItsOwnTransportEvenOnceItIsDisposedOf(members);
        APartyIsBusyWhileItIsDisposedOf(members);
        WhatAPartysTransportThrowsComesBackOnce(members);
        ALeagueMayBeDisposedOfTwiceAndIsThenGone();

        var conviction = Race.VerifyProof("proof.json", "field.json");
        Expect(conviction.HasCheated(2) && !conviction.HasCheated(1));
        Expect(Throws<SkidlineException>(() => Race.VerifyProof("proof.json", "roster.json")).Code == Code.Invalid);
    }
}
