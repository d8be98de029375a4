using System;
using System.Collections.Concurrent;
using System.IO;
using System.Runtime.InteropServices;
using System.Threading;

namespace Skidline
{
    /// <summary>How the library copies, frees, saves and loads a state whose block only stands for it.</summary>
    interface IOwner
    {
        void Copy(Span<byte> to, ReadOnlySpan<byte> from);
        void Discard(ReadOnlySpan<byte> state);
        void Save(ReadOnlySpan<byte> state, Stream bytes);
        bool Load(Span<byte> state, ReadOnlySpan<byte> bytes);
    }

    /// <summary>A game whose state is an object, of any size. In any other method that you override, Of gives the state.</summary>
    public abstract class Game<TState> : Game, IOwner where TState : class
    {
        // A block holds a number, and not a GCHandle, so that one which is kept too long is an exception.
        readonly ConcurrentDictionary<long, TState> states = new ConcurrentDictionary<long, TState>();
        long last;

        /// <summary>The state behind a block, such as Peer.Current. Don't change it, nor keep the block beyond the next refresh.</summary>
        public TState Of(ReadOnlySpan<byte> block) => states.TryGetValue(MemoryMarshal.Read<long>(block), out var state)
            ? state : throw new InvalidOperationException("that block is not of the last refresh");

        public abstract TState Start();

        public abstract void Step(TState state, int frame, ReadOnlySpan<SeatInput> inputs);

        public abstract void Rank(TState state, Span<byte> seats);

        public abstract bool IsOver(TState state);

        /// <summary>A copy that shares nothing which Step changes.</summary>
        public abstract TState Copy(TState state);

        /// <summary>Equal states must give equal bytes, 64 MiB at most.</summary>
        public abstract void Save(TState state, Stream bytes);

        /// <summary>The reverse of Save, or null.</summary>
        public abstract TState Load(ReadOnlySpan<byte> bytes);

        public sealed override int StateSize => sizeof(long);

        public sealed override void Start(Span<byte> state) => Put(state, Start());

        public sealed override void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs) => Step(Of(state), frame, inputs);

        public sealed override void Rank(ReadOnlySpan<byte> state, Span<byte> seats) => Rank(Of(state), seats);

        public sealed override bool IsOver(ReadOnlySpan<byte> state) => IsOver(Of(state));

        void IOwner.Copy(Span<byte> to, ReadOnlySpan<byte> from) => Put(to, Copy(Of(from)));

        void IOwner.Discard(ReadOnlySpan<byte> state) => states.TryRemove(MemoryMarshal.Read<long>(state), out _);

        void IOwner.Save(ReadOnlySpan<byte> state, Stream bytes) => Save(Of(state), bytes);

        bool IOwner.Load(Span<byte> state, ReadOnlySpan<byte> bytes)
        {
            var loaded = Load(bytes);
            if (loaded != null) Put(state, loaded);
            return loaded != null;
        }

        void Put(Span<byte> block, TState state)
        {
            var number = Interlocked.Increment(ref last);
            states[number] = state;
            MemoryMarshal.Write(block, ref number);
        }
    }
}
