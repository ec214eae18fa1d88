package topics

// queue is first in, first out.
type queue[T any] []T

func (q *queue[T]) push(items ...T) { *q = append(*q, items...) }

func (q *queue[T]) pop() T {
	first := (*q)[0]
	clear((*q)[:1])
	if *q = (*q)[1:]; len(*q) == 0 {
		*q = nil
	}
	return first
}

// ledger is a queue that numbers its items, and adds up their costs.
type ledger[T interface{ cost() int }] struct {
	items queue[T]
	first uint64 // the number of the oldest
	bytes int
}

func (l *ledger[T]) end() uint64 { return l.first + uint64(len(l.items)) }

func (l *ledger[T]) at(number uint64) T { return l.items[number-l.first] }

func (l *ledger[T]) push(item T) {
	l.items.push(item)
	l.bytes += item.cost()
}

func (l *ledger[T]) pop() T {
	item := l.items.pop()
	l.first++
	l.bytes -= item.cost()
	return item
}
