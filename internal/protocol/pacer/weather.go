package pacer

const (
	// The mean delay and loss move slowly toward a reading, or a full queue would soon pass for weather.
	// The variance moves fast, so that little is concluded from the first readings of bad weather.
	meanGain, varianceGain = 0.02, 0.2
	// jumpGain is how far the mean delay moves toward a reading that shows a change beyond doubt.
	jumpGain = 0.82
	// Weather is taken to lose from leastLoss to mostLoss of the probes.
	leastLoss, mostLoss = 0.06, 0.5
	leastVariance       = 0.05
)

// weather is what happens to probes at any load. Its delays are multiples of queueDepth.
type weather struct{ late, variance, loss float32 }

var unknownWeather = weather{variance: 2 * leastVariance, loss: leastLoss}

// notice takes in a probe's delay beyond the weather's, and the most of it that any rate would explain.
// The further the delay lies above that, or below none, the surer it is that the weather has changed.
func (w *weather) notice(queued, explicable float32) (jump float32) {
	beyond := max(-queued, queued-explicable, 0)
	surprise := beyond * beyond / (4 * w.variance)
	jump = jumpGain * queued * surprise * surprise / (1 + surprise*surprise)
	if beyond > 3 {
		jump = queued // or what is left of a long step would pass for a queue
	}
	w.late += jump
	return jump
}

// follow takes in what the guesses have left unexplained of a reading.
func (w *weather) follow(lost bool, late, loss float32) {
	w.loss = min(max(w.loss+(loss-w.loss)*meanGain, leastLoss), mostLoss)
	if !lost {
		w.late += late * meanGain
		w.variance = max(w.variance+(min(late*late, 9*w.variance)-w.variance)*varianceGain, leastVariance)
	}
}

// likelihood is that of a probe coming so much later than predicted. It can be late
// for many reasons, but cannot pass a queue, so an early one counts for more.
func (w *weather) likelihood(miss float32) float32 {
	fit := 1 / (1 + miss*miss/(3*w.variance))
	if miss < 0 {
		return fit * fit
	}
	return fit
}

func (w *weather) plausible() bool {
	return w.late*w.late < 1e4 && w.variance > 0 && w.variance < 1e4 && w.loss > 0 && w.loss < 1
}
