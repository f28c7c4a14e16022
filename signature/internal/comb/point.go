package comb

import fp "github.com/cloudflare/circl/math/fp25519"

// point is (x/z, y/z) on the curve -x^2 + y^2 = 1 + d x^2 y^2, with t = xy/z. The formulas are those of RFC 8032,
// section 5.1.4. They are complete: they hold for every pair of curve points, and z is never 0.
type point struct{ x, y, z, t fp.Elt }

// addend is a point (x, y) as (y+x)/2, (y-x)/2 and dxy, which is the form that is cheapest to add.
type addend struct{ sum, difference, product fp.Elt }

var (
	one      = fp.Elt{1}
	identity = point{y: one, z: one}
	half     = divideElements(one, fp.Elt{2})
	curveD   = negateElement(divideElements(fp.Elt{0x41, 0xdb, 0x01}, fp.Elt{0x42, 0xdb, 0x01})) // -121665/121666
)

func divideElements(dividend, divisor fp.Elt) (quotient fp.Elt) {
	fp.Inv(&quotient, &divisor)
	fp.Mul(&quotient, &quotient, &dividend)
	return quotient
}

func negateElement(element fp.Elt) (negated fp.Elt) {
	fp.Neg(&negated, &element)
	return negated
}

// decodePoint accepts non-canonical encodings, as ZIP-215 requires.
func decodePoint(encoded [32]byte) (p point, isOnCurve bool) {
	p.y, p.z = encoded, one
	p.y[31] &= 0x7f
	var numerator, denominator fp.Elt
	fp.Sqr(&numerator, &p.y)
	fp.Mul(&denominator, &numerator, &curveD)
	fp.Sub(&numerator, &numerator, &one)
	fp.Add(&denominator, &denominator, &one)
	isOnCurve = fp.InvSqrt(&p.x, &numerator, &denominator)
	if fp.Modp(&p.x); p.x[0]&1 != encoded[31]>>7 {
		p.x = negateElement(p.x)
	}
	fp.Mul(&p.t, &p.x, &p.y)
	return p, isOnCurve
}

// encode returns the canonical encoding of a normalized point.
func (p *point) encode() [32]byte {
	x, y := p.x, p.y
	fp.Modp(&x)
	fp.Modp(&y)
	y[31] |= x[0] << 7
	return y
}

// appendAddends normalizes points, and appends them to addends.
func appendAddends(addends []addend, points []point) []addend {
	normalizePoints(points)
	for index := range points {
		p, converted := &points[index], addend{}
		fp.Mul(&converted.sum, &p.y, &half)
		fp.Mul(&converted.difference, &p.x, &half)
		fp.AddSub(&converted.sum, &converted.difference)
		fp.Mul(&converted.product, &p.x, &p.y)
		fp.Mul(&converted.product, &converted.product, &curveD)
		addends = append(addends, converted)
	}
	return addends
}

// add adds other to p, or subtracts it.
func (p *point) add(other *addend, isNegative bool) {
	sum, difference := &other.sum, &other.difference
	f, g := &p.t, &p.z
	if isNegative {
		sum, difference, f, g = difference, sum, g, f
	}
	var e, h fp.Elt
	fp.AddSub(&p.y, &p.x)
	fp.Mul(&p.t, &p.t, &other.product)
	fp.Mul(&e, &p.x, difference)
	fp.Mul(&h, &p.y, sum)
	fp.AddSub(&p.z, &p.t)
	fp.AddSub(&h, &e)
	p.setProducts(&e, f, g, &h)
}

func (p *point) double() {
	var e, f, g, h fp.Elt
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&h, &p.x)
	fp.Sqr(&g, &p.y)
	fp.Sqr(&f, &p.z)
	fp.Sqr(&e, &e)
	fp.AddSub(&h, &g)
	fp.Add(&f, &f, &f)
	fp.Sub(&e, &h, &e)
	fp.Add(&f, &f, &g)
	p.setProducts(&e, &f, &g, &h)
}

// setProducts is the last step of an addition or a doubling. f and g may be p.z and p.t.
func (p *point) setProducts(e, f, g, h *fp.Elt) {
	fp.Mul(&p.x, e, f)
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.z, f, g)
	fp.Mul(&p.t, e, h)
}

// normalizePoints divides x and y of each point by its z, with one inversion. It leaves z and t undefined.
// If a z is 0, which the complete formulas never give, every point becomes (0, 0) and the result is false.
func normalizePoints(points []point) (isValid bool) {
	product := one
	for index := range points {
		points[index].t = product // of the earlier z
		fp.Mul(&product, &product, &points[index].z)
	}
	inverse := divideElements(one, product)
	for index := len(points) - 1; index >= 0; index-- {
		p := &points[index]
		fp.Mul(&p.t, &p.t, &inverse)
		fp.Mul(&inverse, &inverse, &p.z)
		fp.Mul(&p.x, &p.x, &p.t)
		fp.Mul(&p.y, &p.y, &p.t)
	}
	return !fp.IsZero(&product)
}
