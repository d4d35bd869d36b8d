package client

import (
	"context"
	"slices"

	"fernmoor.example/fernmoor/directory"
)

type recordPage = directory.PageOf[directory.Record]

// tagged asks several agents for a page with a tag. One that leaves out a gateway which another lists may reach
// a twin without the tag, so those are listed again without it.
func (c *Client) tagged(ctx context.Context, q question[recordPage]) (recordPage, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeFor(ctx))
	defer cancel()
	var disputed []directory.ID
	merge := q.merge
	q.merge = func(replies []reply[recordPage]) recordPage {
		page := merge(replies)
		disputed = leftOutBySome(page, replies)
		return page
	}
	page, err := askDirectory(ctx, c, q)
	if err != nil || len(disputed) == 0 {
		return page, err
	}
	for plain, err := range directory.Pages(ctx, c, directory.Range{From: disputed[0], To: disputed[len(disputed)-1]}) {
		if err != nil {
			page.Next = nil
			return page, err
		}
		page.Conflict = append(page.Conflict, plain.Conflict...)
	}
	page.Conflict = pageRequest[directory.Record]{peerOf: peerOfRecord}.conflicts(page.Gateways, page.Conflict)
	return page, nil
}

// leftOutBySome returns in order the gateways of a page that some agent's complete reply lacks.
func leftOutBySome(page recordPage, replies []reply[recordPage]) (ids []directory.ID) {
	for _, record := range page.Gateways {
		if slices.ContainsFunc(replies, func(r reply[recordPage]) bool {
			_, listed := search(record.ID, r.value.Gateways, func(listed directory.Record) directory.ID { return listed.ID })
			return r.worth >= cutOff && !listed
		}) {
			ids = append(ids, record.ID)
		}
	}
	return ids
}
